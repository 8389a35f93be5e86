// Reads the profile and the badge of `wire_world` through generated bindings, and saves them unchanged.

using System;
using System.IO;
using System.Threading;
using System.Threading.Tasks;
using Game;
using Loom;

static class SaveProfile
{
    static int Main(string[] arguments)
    {
        var client = new Client(new Options(arguments[0]) { NodeCertificates = File.ReadAllText(arguments[1]), Token = arguments[2] });
        var work = Save(new WorldContext(client.Session()));
        for (var frame = 0; frame < 1000 && !work.IsCompleted; frame++)
        {
            client.Poll();
            Thread.Sleep(16);
        }
        client.Dispose();
        if (work.IsFaulted) Console.WriteLine(work.Exception.InnerException.Message);
        return work.IsFaulted ? 1 : 0;
    }

    static async Task Save(WorldContext world)
    {
        await world.Save((await world.Profile()).Value);
        await world.Wear((await world.Badge()).Value);
    }
}
