// Plays Emberfall through its generated bindings, from a game's loop with a context like Unity's or Godot's.

using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Runtime.CompilerServices;
using System.Threading;
using System.Threading.Tasks;
using Emberfall;
using Loom;

sealed class Play : SynchronizationContext
{
    readonly ConcurrentQueue<Action> posted = new ConcurrentQueue<Action>();

    public override void Post(SendOrPostCallback callback, object state) => posted.Enqueue(() => callback(state));

    static void Main(string[] addresses)
    {
        var context = new Play();
        SetSynchronizationContext(context);
        using (var client = new Client(new Options(addresses)))
        {
            var game = Run(client);
            while (!game.IsCompleted)
            {
                client.Poll();
                for (Action action; context.posted.TryDequeue(out action);) action();
                Thread.Sleep(16);
            }
            game.Wait();
        }
    }

    static async Task Run(Client client)
    {
        var world = new WorldContext(client.Session());
        await world.OpenRegion(region: "csharp", treasury: 0);
        await world.Region("csharp").OpenRoom(room: "0");
        var room = world.Region("csharp").Room("0");
        await room.Spawn("ada", 10, new Dictionary<string, uint> { { "sword", 1 } });
        var heard = new TaskCompletionSource<News>();
        await room.Subscribe(client, output => heard.SetResult(output.Data)).Confirmed;
        var mirror = room.Mirror(client);
        var positions = new List<int>();
        mirror.OnChange(new[] { "players", "*" }, PlayerView.FromJson, (now, before, keys) => positions.Add(now.Position.Item2));
        await mirror.Ready;

        Check((await mirror.Reflect(room.Player("ada").Walk(x: 3, y: -4))).Value.Steps == 1);
        Check(string.Join(" ", positions) == "0 -4" && mirror.View.Players["ada"].Items["sword"] == 1);
        await room.Say("ada", "héllo");
        Check(((News.Said)await heard.Task).Text == "héllo");
        try
        {
            await room.Say("bob", "");
            Check(false);
        }
        catch (RejectedException rejection)
        {
            Check(rejection.Code == Rejections.NoSuchPlayer);
        }

        var elsewhere = Task.Run(() => room.Look());
        await Task.WhenAny(elsewhere);
        Check(elsewhere.Exception?.InnerException is InvalidOperationException);
    }

    static void Check(bool isTrue, [CallerLineNumber] int line = 0)
    {
        if (!isTrue) throw new InvalidOperationException($"the check in line {line} failed");
    }
}
