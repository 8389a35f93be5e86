// Uses the bindings that `loom generate csharp --name Game` writes for either build of `shipped_game`.

using System;
using System.IO;
using System.Threading;
using System.Threading.Tasks;
using Game;
using Loom;

static class Shipped
{
    static void Main(string[] arguments)
    {
        var client = new Client(new Options(arguments[1]) { NodeCertificates = File.ReadAllText(arguments[2]), Token = arguments[3] });
        var work = Play(new WorldContext(client.Session()), arguments[0]);
        for (var frame = 0; frame < 1000 && !work.IsCompleted; frame++)
        {
            client.Poll();
            Thread.Sleep(16);
        }
        Console.WriteLine(work.IsFaulted ? $"failed: {work.Exception.InnerException.Message}" : work.IsCompleted ? "done" : "late");
        client.Dispose();
    }

    static async Task Play(WorldContext world, string task)
    {
        if (task == "reward") await world.Reward(gold: 100);
        if (task == "map") await world.SetPurse((await world.Purse()).Value);
        if (task == "list") await world.SetList((await world.List_()).Value);
    }
}
