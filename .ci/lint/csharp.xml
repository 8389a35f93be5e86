<Project Sdk="Microsoft.NET.Sdk">
  <PropertyGroup>
    <!-- With Unity's library and the client's own version of C#, the analyzers advise nothing that it can't use. -->
    <TargetFramework>netstandard2.1</TargetFramework>
    <LangVersion>7</LangVersion>
    <EnableNETAnalyzers>true</EnableNETAnalyzers>
    <AnalysisLevel>8.0-recommended</AnalysisLevel>
    <NuGetAudit>false</NuGetAudit>
  </PropertyGroup>
  <ItemGroup><!-- sources --></ItemGroup>
</Project>
