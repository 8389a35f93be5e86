using System;
using System.Collections.Generic;
using System.Threading.Tasks;

namespace Loom
{
    /// <summary>A call by name takes several steps, any of which may be the one that takes effect.</summary>
    /// <remarks>So that nothing overtakes it, its session's later calls wait here until it has an outcome.</remarks>
    sealed class Turns
    {
        readonly LinkedList<Action> waiting = new LinkedList<Action>();
        /// <summary>Calls that fail at once must not resume each other in ever deeper recursion.</summary>
        bool isResuming;

        public bool IsHeld { get; private set; }

        /// <summary>Runs <paramref name="send"/> when nothing that came before it holds it up any more.</summary>
        public async Task<T> Wait<T>(Client client, double deadline, Func<Task<T>> send)
        {
            if (waiting.Count >= Outbox.MaxOpenCalls) throw new LoomException("backlog", "too many calls are unanswered");
            var sent = new TaskCompletionSource<Task<T>>();
            // The game's code must not run, and make further calls, while others still wait.
            var place = waiting.AddLast(() =>
            {
                var outcome = send();
                client.Later(() => sent.SetResult(outcome));
            });
            if (!double.IsPositiveInfinity(deadline)) GiveUpAt(client.Delay(deadline - Clock.Now), place, sent);
            return await await sent.Task;
        }

        /// <summary>Has later calls wait until <paramref name="steps"/> have ended.</summary>
        public async Task<T> Hold<T>(Func<Task<T>> steps)
        {
            IsHeld = true;
            try
            {
                return await steps();
            }
            finally
            {
                IsHeld = false;
                Resume();
            }
        }

        void Resume()
        {
            if (isResuming) return;
            isResuming = true;
            while (!IsHeld && waiting.Count > 0)
            {
                var start = waiting.First.Value;
                waiting.RemoveFirst();
                start();
            }
            isResuming = false;
        }

        async void GiveUpAt<T>(Task deadline, LinkedListNode<Action> place, TaskCompletionSource<T> sent)
        {
            await deadline;
            if (place.List == null) return;
            waiting.Remove(place);
            sent.SetException(Outbox.GivenUp());
        }
    }
}
