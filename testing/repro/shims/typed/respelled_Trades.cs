// Reads two records with the bindings that `loom generate csharp --name Game` writes for `respelled_trades`.

using System;
using System.IO;
using System.Threading;
using System.Threading.Tasks;
using Game;
using Loom;

static class Warehouse
{
    static void Main(string[] arguments)
    {
        var client = new Client(new Options(arguments[0]) { NodeCertificates = File.ReadAllText(arguments[1]), Token = arguments[2] });
        var work = Read(new MarketContext(client.Session()).TradesFeed(client, "warehouse"));
        for (var frame = 0; frame < 1000 && !work.IsCompleted; frame++)
        {
            client.Poll();
            Thread.Sleep(16);
        }
        client.Dispose();
    }

    static async Task Read(Consumer<Trade> consumer)
    {
        for (int records = 0, failures = 0; records < 2 && failures < 3;)
        {
            try
            {
                foreach (var record in (await consumer.Next()).Records)
                {
                    Console.WriteLine(record.Data.ToJson());
                    records++;
                }
            }
            catch (FormatException fault)
            {
                Console.WriteLine($"failed: {fault.Message}");
                failures++;
            }
        }
    }
}
