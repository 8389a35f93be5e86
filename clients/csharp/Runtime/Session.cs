using System;
using System.Text;
using System.Threading.Tasks;

namespace Loom
{
    /// <summary>The result of an event that committed.</summary>
    public struct Committed<T>
    {
        internal Committed(T value, string stamp, string path)
        {
            Value = value;
            Stamp = stamp;
            Path = path;
        }

        /// <summary>What its handler returned.</summary>
        public T Value { get; }
        /// <summary>The event's place in the order. Compare stamps with <see cref="string.CompareOrdinal(string, string)"/>.</summary>
        public string Stamp { get; }
        /// <summary>The context that it went to.</summary>
        public string Path { get; }
    }

    /// <summary>Sends events, each of which takes effect at most once, in the order that they were sent.</summary>
    /// <remarks>
    /// There is no need to await one call before making the next. A call is repeated until it has an outcome, so that later
    /// ones never pass it. Its task completes within <see cref="Client.Poll"/>, so never block the game's thread on it.
    /// </remarks>
    public sealed class Session
    {
        const int MaxCallBytes = 1 << 20;
        /// <summary>How many times <see cref="CallFollowing"/> goes on to a new path.</summary>
        const int MaxHops = 8;
        /// <summary>How often <see cref="Find"/> asks the directory, while its hints lead to a context that keeps moving.</summary>
        const int MaxSearches = 4;
        static readonly UTF8Encoding StrictUtf8 = new UTF8Encoding(false, true);
        static readonly Json NoArguments = new JsonObject();

        readonly Client client;
        readonly Outbox outbox;
        readonly double deadline;
        /// <summary>When the time of the call ends whose later steps this sends.</summary>
        double until = double.PositiveInfinity;
        readonly Whereabouts whereabouts;
        readonly Turns turns;

        internal Session(Client client, Outbox outbox, double deadline, Whereabouts whereabouts, Turns turns)
        {
            this.client = client;
            this.outbox = outbox;
            this.deadline = deadline;
            this.whereabouts = whereabouts;
            this.turns = turns;
        }

        /// <summary>The same session, but a call fails with <c>given_up</c> if no node has taken it so long after it was made.</summary>
        /// <remarks>
        /// Such an event was not applied, and never will be. An overloaded cluster has its clients hold calls back, and recovers
        /// sooner if they drop those that have lost their point: a step after a second, say, but not a purchase. A call that a
        /// node may have taken is never given up, so this does not bound the wait for an outcome.
        /// </remarks>
        public Session WithDeadline(TimeSpan deadline) => new Session(client, outbox, deadline.TotalSeconds, whereabouts, turns);

        double DeadlineFromNow() => Math.Min(until, Clock.Now + deadline);

        /// <summary>For the later steps of a call that is made now. They share its deadline.</summary>
        Session ForLaterSteps(Turns line) => new Session(client, outbox, deadline, whereabouts, line) { until = DeadlineFromNow() };

        /// <summary>
        /// Sends an event. The task fails with <see cref="RejectedException"/> if it changed nothing, and with
        /// <see cref="RefusedException"/> for a final error.
        /// </summary>
        /// <remarks>
        /// The target is a path, or <c>kind:name</c> for a findable context wherever it is now. The session's later calls wait until a
        /// call by name has its outcome.
        /// </remarks>
        public Task<Committed<Json>> Call(string to, string name, Json args = null) => Call(to, name, args, result => result);

        /// <summary>Sends an event, and reads its result.</summary>
        public Task<Committed<T>> Call<T>(string to, string name, Json args, Func<Json, T> read)
        {
            var call = new TypedCall<T> { To = to, Deadline = DeadlineFromNow(), Read = read };
            client.CheckThread();
            if (turns.IsHeld || Whereabouts.IsNamed(to)) return call.Await(CallInTurn(to, name, args));
            try
            {
                call.Fields = Encode(to, name, args ?? NoArguments);
                if (Clock.Now > until) throw Outbox.GivenUp();
                client.Push(outbox, call);
            }
            catch (LoomException error)
            {
                call.Fail(error);
            }
            return call.Outcome.Task;
        }

        Task<Committed<Json>> CallInTurn(string to, string name, Json args)
        {
            var steps = ForLaterSteps(new Turns());
            Func<Task<Committed<Json>>> start = () =>
                Whereabouts.IsNamed(to) ? turns.Hold(() => whereabouts.Call(steps, to, name, args)) : steps.Call(to, name, args);
            return turns.IsHeld ? turns.Wait(client, steps.until, start) : start();
        }

        /// <summary>
        /// Like <see cref="Call"/>, but if the target has changed owner, sends a new event to where it went. That event takes its
        /// turn after whatever the session has sent meanwhile.
        /// </summary>
        public async Task<Committed<Json>> CallFollowing(string to, string name, Json args = null)
        {
            var later = ForLaterSteps(turns);
            var target = to;
            for (var hops = 0; ; hops++)
            {
                try
                {
                    if (hops == 0) return await Call(to, name, args);
                    var committed = await later.Call(target, name, args);
                    return new Committed<Json>(committed.Value, committed.Stamp, to);
                }
                catch (RejectedException rejection) when (rejection.MovedTo != null && hops < MaxHops)
                {
                    to = rejection.MovedTo;
                    // That target also names the context, so that the call reaches no namesake.
                    target = rejection.Fields["follow"].TextOrNull ?? to;
                }
            }
        }

        /// <summary>The present path of the context <c>kind:name</c>, whose type must be <c>findable</c>, or else null.</summary>
        /// <remarks>
        /// The context was at that path at some moment during this call. One that was created a moment ago may not be found yet.
        /// For one that changes owner faster than it can be followed, the task fails with the last rejection.
        /// </remarks>
        public async Task<string> Find(string kind, string name)
        {
            var lastHints = Json.Array();
            RejectedException outrun = null;
            for (var searches = 0; searches < MaxSearches; searches++)
            {
                var hints = (await Call("/", "loom.find", new JsonObject { { "kind", kind }, { "name", name } })).Value["paths"];
                outrun = null;
                foreach (var hint in hints.Items)
                {
                    try
                    {
                        return (await CallFollowing(hint.AsString(), "loom.here")).Path;
                    }
                    catch (RejectedException rejection)
                    {
                        if (rejection.MovedTo != null) outrun = rejection;
                    }
                }
                if (outrun == null && hints.Equals(lastHints)) break;
                lastHints = hints;
            }
            if (outrun != null) throw outrun;
            return null;
        }

        /// <summary>Catches what would make a node close the connection, for then the call would be repeated for ever.</summary>
        static string Encode(string to, string name, Json args)
        {
            Names.CheckPath(to);
            try
            {
                var text = new StringBuilder("\"to\":\"").Append(to).Append("\",\"event\":");
                var fields = args.WriteTo(JsonText.WriteString(text, name).Append(",\"args\":")).ToString();
                if (StrictUtf8.GetByteCount(fields) > MaxCallBytes) throw new RefusedException("too_large", "the call is over 1 MiB");
                return fields;
            }
            catch (Exception fault) when (fault is FormatException || fault is EncoderFallbackException)
            {
                throw new RefusedException("bad_request", $"the arguments can't be encoded: {fault.Message}");
            }
        }

        sealed class TypedCall<T> : OpenCall
        {
            public readonly TaskCompletionSource<Committed<T>> Outcome = new TaskCompletionSource<Committed<T>>();
            public Func<Json, T> Read;

            public override void Settle(Json reply)
            {
                var stamp = reply["stamp"].TextOrNull;
                if (!reply["error"].IsNull) Fail(new RefusedException(reply["error"]) { WasOnlyCopy = Copies == 1 });
                else if (!reply["rejected"].IsNull) Fail(new RejectedException(reply["rejected"], stamp));
                else Commit(reply["ok"], stamp);
            }

            public override void Fail(LoomException error) => Outcome.SetException(error);

            public async Task<Committed<T>> Await(Task<Committed<Json>> untyped)
            {
                var committed = await untyped;
                To = committed.Path;
                Commit(committed.Value, committed.Stamp);
                return await Outcome.Task;
            }

            void Commit(Json result, string stamp)
            {
                T value;
                try
                {
                    value = Read(result);
                }
                catch (Exception fault)
                {
                    var message = $"the event committed, but its result can't be read: {fault.Message}";
                    Fail(new LoomException("unexpected_result", message, stamp: stamp));
                    return;
                }
                Outcome.SetResult(new Committed<T>(value, stamp, To));
            }
        }
    }
}
