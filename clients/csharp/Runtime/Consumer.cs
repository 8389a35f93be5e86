using System;
using System.Collections.Generic;
using System.Threading.Tasks;

namespace Loom
{
    /// <summary>One record of a feed.</summary>
    public sealed class Fact<T>
    {
        internal Fact(Json record, Func<Json, T> read)
        {
            Id = record["id"].AsString();
            Stamp = record["stamp"].AsString();
            Time = record["time"].AsInt64();
            Context = record["context"].AsString();
            Caller = record["caller"].AsString();
            Data = read(record["data"]);
        }

        /// <summary>The same each time that this record is delivered, and no other record's.</summary>
        public string Id { get; }
        /// <summary>That of the event which recorded it.</summary>
        public string Stamp { get; }
        /// <summary>The event's time, in Unix ms.</summary>
        public long Time { get; }
        /// <summary>The context that recorded it.</summary>
        public string Context { get; }
        /// <summary>The subject of the event's caller.</summary>
        public string Caller { get; }
        /// <summary>What was recorded.</summary>
        public T Data { get; }
    }

    /// <summary>The next records of a feed.</summary>
    public sealed class Batch<T>
    {
        internal Batch(Json batch, Func<Json, T> read)
        {
            Records = batch["records"].AsList(record => new Fact<T>(record, read));
            Missed = batch["missed"].AsInt64();
            Behind = batch["behind"].AsInt64();
        }

        /// <summary>In the order in which they reached the feed.</summary>
        public IReadOnlyList<Fact<T>> Records { get; }
        /// <summary>How many records since the last batch are no longer kept.</summary>
        public long Missed { get; }
        /// <summary>How many later records the feed had.</summary>
        public long Behind { get; }
    }

    /// <summary>One consumer's reading of a feed, from where it last acknowledged. It gets each record at least once.</summary>
    public sealed class Consumer<T>
    {
        /// <summary>How often a feed is asked that has nothing new. Shards send it their records about as often.</summary>
        const double PollEvery = 0.1;

        readonly Client client;
        readonly Session session;
        readonly string feed;
        readonly Func<Json, T> read;
        Json place;

        internal Consumer(Client client, string name, string consumer, Func<Json, T> read)
        {
            this.client = client;
            this.read = read;
            session = client.Session();
            feed = Names.ChildPath("/", "loom.feed", name);
            place = new JsonObject { { "consumer", consumer } };
        }

        /// <summary>Waits for the next batch that has any records, or has missed any.</summary>
        public async Task<Batch<T>> Next()
        {
            while (true)
            {
                var answer = await Call("loom.feed.read", place);
                var batch = new Batch<T>(answer, read);
                place = new JsonObject { { "consumer", place["consumer"] }, { "cursor", answer["cursor"] } };
                if (batch.Records.Count > 0 || batch.Missed > 0) return batch;
                await client.Delay(PollEvery);
            }
        }

        /// <summary>Has the cluster remember that this consumer is done with all the batches that it has had.</summary>
        public Task Ack() => Call("loom.feed.ack", place);

        /// <summary>A call expires in a long outage. It is then made anew, since a feed's calls do no harm twice.</summary>
        async Task<Json> Call(string name, Json from)
        {
            try
            {
                return (await session.Call(feed, name, from)).Value;
            }
            catch (RefusedException error) when (error.Code == "expired")
            {
                return (await session.Call(feed, name, from)).Value;
            }
        }
    }
}
