// Reads the awkward application's samples into the generated types, and writes them again.

using System;
using System.IO;
using Awkward;
using Loom;

static class RoundTrip
{
    static void Main(string[] arguments)
    {
        var samples = Json.Parse(File.ReadAllText(arguments[0])).AsList(Everything.FromJson);
        var full = samples[0];
        Check(full.Numbers.Item5 == ulong.MaxValue && full.OddName == 1 && samples[1].OddName == null);
        Check(full.Class == Class.Unrecognized_ && Class_Json.FromJson("Wizard") == Class.Unrecognized);
        Check(full.External[0] is External.Unit && ((External.Moved)full.External[4]).Moved_ == 3);
        Check(((Internal.Working)full.Internal[1]).From == "ada");
        Check(!full.External.Exists(it => it is External.Unrecognized) && !full.Adjacent.Exists(it => it is Adjacent.Unrecognized));
        Check(External.FromJson(Json.Parse("{\"added_later\":1}")) is External.Unrecognized);
        Check(full.Loads[0] is Load.Sack && full.Loads[1] is Load.Crate && full.Loads[2] is Load.Sealed);
        // These are a later build's.
        Check(Load.FromJson(Json.Parse("{\"type\":\"Barrel\",\"weight\":1}")) is Load.Unrecognized);
        Check(Load.FromJson(Json.Parse("{\"type\":\"Sack\",\"weight\":1,\"age\":1}")) is Load.Sack);
        var sack = Json.Parse("{\"type\":\"Sack\",\"weight\":1,\"age\":1}");
        Check(Load.FromJson(sack).ToJson().Equals(sack));
        var wallet = EverythingWallet.FromJson(Json.Parse("{\"Gold\":5,\"Silver\":6,\"Gems\":7}"));
        wallet.Silver = null;
        Check(wallet.ToJson().Equals(Json.Parse("{\"Gold\":5,\"Gems\":7}")) && wallet.UnrecognizedMembers["Gems"].AsInt32() == 7);
        Check(full.Wallet.UnrecognizedMembers == null);
        Check(full.Only.Item1 == OnlyWord.Healed && OnlyWord_Json.FromJson("Wounded") == OnlyWord.Unrecognized);
        Check(full.Only.Item2 is OnlyWrapped.Healed && OnlyWrapped.FromJson(Json.Parse("{\"Wounded\":1}")) is OnlyWrapped.Unrecognized);
        Check(full.Only.Item3 is OnlyTagged.Healed);
        Check(OnlyTagged.FromJson(Json.Parse("{\"type\":\"Wounded\",\"points\":1}")) is OnlyTagged.Unrecognized);
        Check(full.Respelled[0] is Respelled.Bare && ((Respelled.Full)full.Respelled[1]).Guild == "red");
        const string named = "[\"Infinity\",\"-Infinity\",\"NaN\"]";
        var floats = Json.Parse(named).AsList(it => it.AsDouble());
        Check(double.IsPositiveInfinity(floats[0]) && double.IsNegativeInfinity(floats[1]) && double.IsNaN(floats[2]));
        Check(Json.Array(floats, it => it).ToString() == named);
        // Null would be taken for `None`, and a string for a variant.
        Check(Class_Json.ToJson(Class.Unrecognized).Kind == JsonKind.Object);
        foreach (var text in new[] { "", "[1,]", "{\"a\"}", "\"a", "-", "1 2", "\"\\u12\"", new string('[', 100000) })
        {
            try
            {
                Check(Json.Parse(text) == null);
            }
            catch (FormatException)
            {
            }
        }
        File.WriteAllText(arguments[1], Json.Array(samples, sample => sample.ToJson()).ToString());
    }

    static void Check(bool isTrue)
    {
        if (!isTrue) throw new InvalidOperationException("a check failed");
    }
}
