// Uses all of the realm through its generated bindings.

using System;
using System.Linq;
using System.Runtime.CompilerServices;
using System.Threading;
using System.Threading.Tasks;
using Loom;
using Realm;

static class RealmTour
{
    static void Main(string[] addresses)
    {
        var clients = new[] { null, "player:cs-ada", "player:cs-bob" }.Select(token => Connect(addresses, token)).ToArray();
        var tour = Run(clients[0], clients[1], clients[2]);
        while (!tour.IsCompleted)
        {
            foreach (var client in clients) client.Poll();
            Thread.Sleep(2);
        }
        foreach (var client in clients) client.Dispose();
        // Mono can abort at exit while its threads are still closing sockets.
        Thread.Sleep(500);
        tour.Wait();
    }

    static Client Connect(string[] addresses, string token) => new Client(new Options(addresses) { Token = token, Tls = false });

    static async Task Run(Client admin, Client ada, Client bob)
    {
        var worlds = new[] { new WorldContext(ada.Session()), new WorldContext(bob.Session()) };
        foreach (var world in worlds) await world.SignUp();
        await Trade(admin, worlds[0], worlds[1]);
        await Meet(ada, bob, worlds[0].Tavern("main"), worlds[1].Tavern("main"));
    }

    /// <summary>Calls by name, a shared table, ranges, ranks, a refusal's fields and a feed.</summary>
    static async Task Trade(Client admin, WorldContext ada, WorldContext bob)
    {
        var hero = new HeroContext(ada.Session, "hero:cs-ada");
        var market = ada.Market("main");
        for (uint price = 1; price <= 25; price++)
        {
            await ada.Travel(price % 2 == 0 ? "/region:forest" : "/region:meadow");
            await Task.WhenAll(hero.Hunt("boar"), hero.Hunt("boar"));
            await ada.Sell(market.Path, "tusk", price);
        }
        var first = (await market.Search("tusk")).Value;
        var rest = (await market.Search("tusk", after: new Optional<ValueTuple<string, uint, string>?>(first.Last().Key))).Value;
        Check(first.Concat(rest).Select(offer => (int)offer.Key.Item2).SequenceEqual(Enumerable.Range(1, 25)));
        Check((await ada.Hall("main").Around("cs-ada")).Value.Any(line => line.Key == "cs-ada"));

        var unknown = await Failure(hero.Hunt("yeti"));
        Check(((RejectedException)unknown).Fields["monster"].AsString() == "yeti");
        Check((await Failure(new HeroContext(admin.Session(), "hero:nobody").Hunt("boar"))).Code == "no_such_context");

        foreach (var offer in first.Take(2))
        {
            var bought = await bob.Buy(market.Path, offer.Key);
            var trades = ada.TradesFeed(admin, "csharp");
            Fact<Trade> seen = null;
            while (seen == null) seen = (await trades.Next()).Records.SingleOrDefault(record => record.Caller == "cs-bob");
            await trades.Ack();
            Check(seen.Stamp == bought.Stamp && seen.Data.Price == offer.Key.Item2);
        }
    }

    /// <summary>Visits, and outputs for a group.</summary>
    static async Task Meet(Client ada, Client bob, TavernContext hers, TavernContext his)
    {
        var phone = await hers.Attend(ada, 1);
        var elsewhere = await his.Attend(bob, 2);
        var heard = new TaskCompletionSource<Output<News>>();
        var news = hers.Subscribe(ada, output => heard.TrySetResult(output));
        news.Gap += next => Check(false);
        var first = await news.Confirmed;
        await his.Say("secret");
        await hers.Say("hello");
        Check((await heard.Task).N == first + 1 && ((News.Said)(await heard.Task).Data).Text == "hello");
        var laptop = await hers.Attend(ada, 1);
        await Task.WhenAll(laptop.Leave(), elsewhere.Leave());
        Check(await phone.Ended == "replaced" && await laptop.Ended == "left");
    }

    static async Task<LoomException> Failure(Task call) => (LoomException)(await Task.WhenAny(call)).Exception.InnerException;

    static void Check(bool isTrue, [CallerLineNumber] int line = 0)
    {
        if (!isTrue) throw new InvalidOperationException($"the check in line {line} failed");
    }
}
