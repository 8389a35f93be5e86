using System;
using System.Collections.Generic;
using System.Threading;

namespace Loom
{
    /// <summary>
    /// The game's code that is due to run. It runs only at the end of a poll, when the client's state is whole, so it may use
    /// the client freely, or throw.
    /// </summary>
    sealed class Callbacks
    {
        readonly int thread = Thread.CurrentThread.ManagedThreadId;
        readonly Queue<Action> due = new Queue<Action>();

        public void Add(Action callback) => due.Enqueue(callback);

        /// <summary>If one throws, the others stay for the next time.</summary>
        public void Run()
        {
            while (due.Count > 0) due.Dequeue()();
        }

        public void CheckThread()
        {
            if (Thread.CurrentThread.ManagedThreadId != thread)
                throw new InvalidOperationException("a Loom client may be used only on the thread that made it");
        }
    }
}
