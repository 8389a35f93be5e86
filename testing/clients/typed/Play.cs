// Plays Emberfall through its generated bindings, from a game's loop with a context like Unity's or Godot's.

using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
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

        Check((await room.Player("ada").Walk(x: 3, y: -4)).Value.Steps == 1);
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

    static void Check(bool isTrue)
    {
        if (!isTrue) throw new InvalidOperationException("a check failed");
    }
}
