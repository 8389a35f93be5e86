using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Net;
using System.Threading;
using System.Threading.Tasks;

namespace Loom
{
    /// <summary>Which of a name's addresses comes first: the one that has worked last, or the one that was dialled longest ago.</summary>
    /// <remarks>A client that needs another node takes them in turn, since a node that is cut off says <c>hello</c> as quickly as any.</remarks>
    enum Order { AsBefore, InTurn }

    /// <summary>Looks one host up, and keeps its last good addresses for when the name server is down. Any thread may use it.</summary>
    sealed class Resolver
    {
        /// <summary>Enough for a resolver that gives each of three name servers 5 s, twice.</summary>
        const double LookUpTimeout = 30;
        /// <summary>A healthy name server answers within this time. After it, a dial goes on with the last good addresses.</summary>
        const double Grace = 0.05;

        readonly string host;
        readonly object gate = new object();
        volatile IPAddress[] found = Array.Empty<IPAddress>();
        volatile IPAddress worked;
        /// <summary>The addresses that have been dialled, the latest last.</summary>
        volatile IPAddress[] dialled = Array.Empty<IPAddress>();
        Task<Exception> lookUp;
        double askedAt;

        public Resolver(string host)
        {
            this.host = host;
        }

        public void NoteSuccess(IPAddress address) => worked = address;

        public void NoteDial(IPAddress address)
        {
            lock (gate) dialled = dialled.Where(it => !it.Equals(address) && found.Contains(it)).Concat(new[] { address }).ToArray();
        }

        /// <summary>At least one address, the best first.</summary>
        public async Task<IEnumerable<IPAddress>> Resolve(Order order, CancellationToken closing)
        {
            IPAddress literal;
            if (IPAddress.TryParse(host, out literal)) return new[] { literal };
            Task<Exception> answer;
            double wait;
            lock (gate)
            {
                if (lookUp == null || lookUp.IsCompleted)
                {
                    askedAt = Clock.Now;
                    // A thread of the pool would be missed during an outage.
                    lookUp = Task.Factory.StartNew(LookUp, CancellationToken.None, TaskCreationOptions.LongRunning, TaskScheduler.Default);
                }
                answer = lookUp;
                wait = found.Length == 0 ? LookUpTimeout : Math.Max(askedAt + Grace - Clock.Now, 0);
            }
            await Task.WhenAny(answer, Task.Delay(TimeSpan.FromSeconds(wait), closing));
            var known = found;
            if (known.Length == 0) throw (answer.IsCompleted ? answer.Result : null) ?? new IOException("the name server has not answered");
            // If the name has left the address that has worked, that comes last, since a name server can be wrong.
            var last = new[] { worked }.Where(address => address != null).ToArray();
            var earlier = dialled;
            var first = order == Order.InTurn ? known.Except(earlier).Concat(earlier) : last;
            return first.Where(known.Contains).Concat(known).Concat(last).Distinct();
        }

        /// <summary>Returns why it failed, if it did.</summary>
        Exception LookUp()
        {
            try
            {
                var all = Dns.GetHostAddresses(host);
                if (all.Length == 0) return new IOException("the host has no address");
                // The two families take turns, since a broken route takes all addresses of one.
                found = all.GroupBy(address => address.AddressFamily)
                    .SelectMany(family => family.Select((address, turn) => new { address, turn }))
                    .OrderBy(entry => entry.turn).Select(entry => entry.address).ToArray();
                return null;
            }
            catch (Exception fault)
            {
                return fault;
            }
        }
    }
}
