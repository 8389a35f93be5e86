using System.Threading.Tasks;

namespace Loom
{
    /// <summary>A stay at a context. It outlasts reconnections, moves and failovers, and follows its context to a new owner.</summary>
    /// <remarks>It is begun and ended by events, and kept in between by a subscription to its address.</remarks>
    public sealed class Visit
    {
        /// <summary>The wait before a subscription is asked for again, if it has ended though its visit goes on.</summary>
        const double Pause = 0.05;

        readonly Client client;
        readonly Session session;
        readonly Json ticket;
        string context;
        bool isLeaving;

        internal Visit(Client client, Committed<Json> joined)
        {
            this.client = client;
            session = client.Session();
            ticket = joined.Value;
            context = joined.Path;
            Ended = Keep();
        }

        /// <summary>The id that handlers see.</summary>
        public string Id => ticket["visit"].AsString();

        /// <summary>Gives why it is over: <c>left</c>, <c>lapsed</c>, the reason of a dismissal, or an error's code.</summary>
        public Task<string> Ended { get; }

        /// <summary>Ends it at once. If the client is just disposed of, the visit ends only after its grace.</summary>
        public async Task Leave()
        {
            isLeaving = true;
            try
            {
                await Call("loom.leave");
            }
            catch (RejectedException rejection) when (rejection.Code == "no_such_context")
            {
                // The visit has ended with its context.
            }
        }

        /// <summary>Goes after the context, however often that has changed owner.</summary>
        async Task<Committed<Json>> Call(string name)
        {
            var to = context;
            while (true)
            {
                try
                {
                    return await session.CallFollowing(to, name, ticket);
                }
                catch (RejectedException rejection) when (rejection.MovedTo != null)
                {
                    to = rejection.MovedTo;
                }
                await client.Delay(Pause);
            }
        }

        async Task<string> Keep()
        {
            try
            {
                while (true)
                {
                    // Whatever ends the subscription, the query tells what that means for the visit.
                    var end = new TaskCompletionSource<LoomException>();
                    client.Subscribe(Names.ChildPath(context, "loom.visit", Id), output => { }).Ended += end.SetResult;
                    await end.Task;
                    var state = await Call("loom.visit");
                    if (!state.Value["ended"].IsNull) return isLeaving ? "left" : state.Value["ended"].AsString();
                    context = state.Path;
                    await client.Delay(Pause);
                }
            }
            catch (LoomException error)
            {
                return isLeaving ? "left" : error.Code;
            }
        }
    }
}
