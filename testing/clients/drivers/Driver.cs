// The C# client, driven by lines of JSON from a game's loop. `README.md` describes them.

using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Globalization;
using System.IO;
using System.Threading;
using System.Threading.Tasks;
using Loom;

static class Driver
{
    static readonly Thread GameThread = Thread.CurrentThread;
    static readonly StreamWriter Reports = new StreamWriter(Console.OpenStandardOutput()) { AutoFlush = true };
    static readonly Dictionary<string, Session> Sessions = new Dictionary<string, Session>();
    static readonly Dictionary<string, IDisposable> Open = new Dictionary<string, IDisposable>();
    static readonly Dictionary<string, Visit> Visits = new Dictionary<string, Visit>();
    static Client client;

    static void Main(string[] arguments)
    {
        // A player's locale must not reach the wire. This one writes 1.5 with a comma.
        CultureInfo.DefaultThreadCurrentCulture = CultureInfo.CurrentCulture = new CultureInfo("tr-TR");
        try
        {
            client = new Client(OptionsOf(Json.Parse(arguments[0])));
        }
        catch (ArgumentException error)
        {
            Console.WriteLine((Json)new JsonObject { { "of", "client" }, { "code", "bad_settings" }, { "message", error.Message } });
            return;
        }
        Watch("client", Connect());
        var lines = new BlockingCollection<string>();
        new Thread(() =>
        {
            var input = new StreamReader(Console.OpenStandardInput());
            for (string line; (line = input.ReadLine()) != null;) lines.Add(line);
            lines.CompleteAdding();
        }).Start();
        while (!lines.IsCompleted)
        {
            for (string line; lines.TryTake(out line);)
            {
                var command = Json.Parse(line);
                Watch(command["as"].AsString(), Obey(command));
            }
            client.Poll();
            Thread.Sleep(16);
        }
        client.Dispose();
    }

    static Options OptionsOf(Json given)
    {
        var options = new Options(given["addresses"].AsList(address => address.AsString()).ToArray())
        {
            Silence = TimeSpan.FromMilliseconds(given["silence_ms"].AsInt32()),
            MaxConnections = given["max_connections"].AsInt32(),
            NodeCertificates = given.Find("node_certificate")?.AsString(),
            Token = given.Find("only_token")?.AsString(),
            Tls = !given["ca"].IsNull,
        };
        if (!given["token_file"].IsNull) options.TokenSource = () => Task.Run(() => File.ReadAllText(given["token_file"].AsString()));
        if (given["tokens"].IsNull) return options;
        var tokens = new Queue<Json>(given["tokens"].Items);
        options.TokenSource = () => Task.FromResult(tokens.Dequeue().AsString());
        return options;
    }

    static async Task<JsonObject> Connect()
    {
        await client.Connected;
        return new JsonObject { { "connected", true } };
    }

    static async Task<JsonObject> Obey(Json command)
    {
        Func<string, string> text = field => command[field].AsString();
        var label = text("as");
        if (!Sessions.ContainsKey(text("session"))) Sessions[text("session")] = client.Session();
        var session = Sessions[text("session")];
        if (!command["deadline_ms"].IsNull) session = session.WithDeadline(TimeSpan.FromMilliseconds(command["deadline_ms"].AsInt32()));
        var mirror = command["at"].IsNull || text("do") == "leave" ? null : (Mirror<Json>)Open[text("at")];
        switch (text("do"))
        {
            case "call": return Describe(await session.Call(text("to"), text("event"), command["args"]));
            case "follow": return Describe(await session.CallFollowing(text("to"), text("event"), command["args"]));
            case "find": return new JsonObject { { "path", await session.Find(text("kind"), text("name")) } };
            case "name": return new JsonObject { { "name", Names.OfSubject(text("subject")) } };
            case "subscribe": return await Subscribe(label, text("to"), command.Find("from")?.AsInt64());
            case "mirror": return await Mirror(label, text("to"), command["changes"]);
            case "attend":
                var visit = Visits[label] = await client.Attend(text("to"), command["args"]);
                Report(label, new JsonObject { { "visit", visit.Id } });
                return new JsonObject { { "ended", await visit.Ended } };
            case "leave":
                await Visits[text("at")].Leave();
                return new JsonObject { { "left", true } };
            case "feed":
                for (var consumer = client.Feed(text("name"), text("consumer")); ; await consumer.Ack())
                {
                    var batch = await consumer.Next();
                    var records = Json.Array(batch.Records, it => new JsonObject { { "id", it.Id }, { "stamp", it.Stamp }, { "data", it.Data } });
                    Report(label, new JsonObject { { "records", records }, { "missed", batch.Missed } });
                }
            case "close":
                var open = Open[label];
                Open.Remove(label);
                open.Dispose();
                return null;
            case "sync":
                await mirror.Sync();
                break;
            case "reflect":
                await mirror.Reflect(session.Call(text("to"), text("event"), command["args"]));
                break;
        }
        return new JsonObject { { "view", mirror.View }, { "stamp", mirror.Stamp } };
    }

    static async Task<JsonObject> Subscribe(string label, string context, long? from)
    {
        Action<Output<Json>> hear = output =>
            Report(label, new JsonObject { { "n", output.N }, { "stamp", output.Stamp }, { "data", output.Data } });
        var outputs = client.Subscribe(context, hear, from);
        Open[label] = outputs;
        long first;
        try { first = await outputs.Confirmed; }
        catch (LoomException) when (!Open.ContainsKey(label)) { return null; }
        outputs.Gap += next => Report(label, new JsonObject { { "gap", next } });
        outputs.Ended += error => Report(label, Describe(error));
        return new JsonObject { { "first", first } };
    }

    static async Task<JsonObject> Mirror(string label, string context, Json pattern)
    {
        var mirror = client.Mirror(context);
        Open[label] = mirror;
        await mirror.Ready;
        mirror.Ended += error => Report(label, Describe(error));
        if (!pattern.IsNull)
        {
            mirror.OnChange(pattern.AsList(key => key.AsString()).ToArray(), (now, before, keys) =>
                Report("changes", new JsonObject { { "keys", Json.Array(keys, key => key) }, { "now", now }, { "before", before } }));
        }
        return new JsonObject { { "mirrored", true } };
    }

    static JsonObject Describe(Committed<Json> outcome) =>
        new JsonObject { { "ok", outcome.Value }, { "stamp", outcome.Stamp }, { "path", outcome.Path } };

    static JsonObject Describe(LoomException error)
    {
        var failed = error is EndedException ? "ended" : error is RefusedException ? "refused" : error is RejectedException ? "rejected" : "client";
        return new JsonObject { { "failed", failed }, { "code", error.Code }, { "moved_to", error.MovedTo }, { "message", error.Message } };
    }

    static async void Watch(string label, Task<JsonObject> work)
    {
        try
        {
            Report(label, await work);
        }
        catch (LoomException error)
        {
            Report(label, Describe(error));
        }
    }

    static void Report(string label, JsonObject line)
    {
        if (Thread.CurrentThread != GameThread) Environment.FailFast("a callback ran on another thread");
        if (line == null) return;
        line.Add("of", label);
        Reports.WriteLine(((Json)line).ToString());
    }
}
