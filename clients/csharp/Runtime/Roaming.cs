using System;

namespace Loom
{
    enum Errand { Call, Feed }

    enum Course { Leave, Return, Stay }

    /// <summary>Whether a client should leave a node that answers, but does not serve it.</summary>
    /// <remarks>
    /// That node may be cut off, so the client <i>roams</i> from one node to the next. But if the whole cluster is in trouble, all
    /// clients do so at once. Every node then has to reach every shard, which can keep the cluster down. So a client that has found
    /// no better node in the time that any failover takes goes back to its <i>base</i>, the node that served it last, and stays
    /// there for a while.
    /// </remarks>
    sealed class Roaming
    {
        /// <summary>
        /// For how long a client roams after its first setback. With the patience before that, it is about the longest wait for a failover.
        /// </summary>
        const double FirstRoam = 7;
        /// <summary>After each stay it roams for this long, which is enough to try one node.</summary>
        const double LaterRoam = 1.5;
        /// <summary>A stay lasts for between these. If the trouble ends as it begins, the client is at another node within 10 s.</summary>
        const double ShortestStay = 6, LongestStay = 8;
        /// <summary>During a stay, the pause after a retryable error is up to this long.</summary>
        const double PauseDuringStay = 1;
        /// <summary>Whatever still waits has a setback sooner than this. Without one, nothing waits any more.</summary>
        const double ForgetAfter = 15;

        readonly Random random = new Random(Guid.NewGuid().GetHashCode());
        double lastSetback = double.NegativeInfinity;
        /// <summary>Whether any of the setbacks was a call's. Feeds alone must not keep a call at a node.</summary>
        bool hasCalls;
        bool hasReturned, isProlonged;
        double? roamUntil;
        double stayUntil;

        /// <summary>Whether the client is to be at its base, and to dial no node that an error names.</summary>
        public bool IsStaying => Clock.Now < stayUntil;

        /// <summary>A call has had its outcome, or a feed has begun.</summary>
        public void HandleService(Errand errand)
        {
            if (errand == Errand.Call || !hasCalls) Begin(false);
        }

        /// <summary>The client has run out of patience with its node.</summary>
        public Course HandleSetback(Errand errand)
        {
            var now = Clock.Now;
            var isCall = errand == Errand.Call;
            if (now - lastSetback > ForgetAfter || (isCall && !hasCalls)) Begin(isCall);
            lastSetback = now;
            if (IsStaying) return Course.Stay;
            roamUntil = roamUntil ?? now + (hasReturned ? LaterRoam : FirstRoam);
            if (now < roamUntil) return Course.Leave;
            hasReturned = true;
            roamUntil = null;
            stayUntil = now + ShortestStay + random.NextDouble() * (LongestStay - ShortestStay);
            return Course.Return;
        }

        /// <summary>A dial has led to the same node again.</summary>
        /// <remarks>A balancer may take 8 s or more to notice a cut, so the first roam doubles.</remarks>
        public void HandleRepeat()
        {
            if (roamUntil == null || hasReturned || isProlonged) return;
            roamUntil += FirstRoam;
            isProlonged = true;
        }

        /// <summary>The pause after a retryable error, for a client that has backed off to so many seconds.</summary>
        public double Pause(double longest) => Jittered(IsStaying ? PauseDuringStay : longest);

        void Begin(bool withCalls)
        {
            hasCalls = withCalls;
            hasReturned = isProlonged = false;
            roamUntil = null;
            stayUntil = 0;
        }

        /// <summary>So that clients that have failed together don't come back together.</summary>
        public double Jittered(double seconds) => seconds * (1 - random.NextDouble() / 2);
    }
}
