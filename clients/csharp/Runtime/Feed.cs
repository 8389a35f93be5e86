using System;
using System.Collections.Generic;

namespace Loom
{
    /// <summary>A client's mirrors. Each request has a new id, so what still comes for an earlier one is ignored.</summary>
    sealed class Feeds
    {
        public readonly List<Feed> Live = new List<Feed>();
        public readonly Dictionary<long, Feed> ById = new Dictionary<long, Feed>();
        public long LatestId;
    }

    /// <summary>The members of an object that updates have reached into. Null stands for an object that was replaced whole.</summary>
    sealed class Touched : Dictionary<string, Touched> { }

    /// <summary>The node's end of a mirror. It keeps the latest whole view coming, from whichever node is best.</summary>
    sealed class Feed
    {
        /// <summary>A node gives a first update, or answers <c>sync</c>, within 10 s. After this long the request is taken as lost.</summary>
        const double Overdue = 11;
        /// <summary>A mirror ends after so many <c>moved_to</c> without an update. They may be a namesake's, and lead in a circle.</summary>
        const int MaxHops = 32;

        readonly Pool pool;
        readonly Feeds feeds;
        readonly List<Json> unfinished = new List<Json>();
        Link link;
        long id;
        string askedBy;
        /// <summary>The caller whose view this is, if a node may resume from its stamp.</summary>
        string resumableBy;
        /// <summary>Known from the first update. It keeps the mirror from passing to another context that has come to the path.</summary>
        Json identity;
        int hops;
        bool isFlowing;
        long wantedSync;
        KnownNode via;
        double heardAt;
        double waitUntil;
        double failingSince = double.PositiveInfinity;
        int setbacks;
        Touched touched;

        public Feed(string context, Pool pool, Feeds feeds)
        {
            Context = context;
            this.pool = pool;
            this.feeds = feeds;
        }

        public string Context { get; private set; }
        public Json View { get; private set; }
        public string Stamp { get; private set; }
        /// <summary>Between connections, the copy may be another cluster's, as after a restore. Its stamp then says nothing.</summary>
        public bool IsLive => isFlowing && link.IsOpen;
        public long Synced { get; private set; }
        public LoomException Error { get; private set; }
        /// <summary>Called once in each poll, after the messages.</summary>
        public Action Publish { get; set; }

        /// <summary>Where the view may have changed since this was last asked.</summary>
        public Touched TakeTouched()
        {
            var taken = touched;
            touched = new Touched();
            return taken;
        }

        public long RequestSync()
        {
            if (isFlowing && Synced >= wantedSync) heardAt = Clock.Now;
            wantedSync++;
            SendSync();
            return wantedSync;
        }

        public void End(LoomException error)
        {
            Withdraw();
            Error = Error ?? error;
        }

        public void Review()
        {
            if (Error != null) return;
            if (link != null && (!isFlowing || Synced < wantedSync) && pool.WaitedSince(heardAt) > Overdue)
            {
                pool.Suspect(link, Errand.Feed);
                Withdraw();
            }
            var best = pool.LinkForFeed(Context, pool.LinkTo(via) ?? link);
            if (best != link) Withdraw();
            if (link == null && best?.MayAsk == true && Clock.Now >= waitUntil) Ask(best);
        }

        public void HandleMessage(Link from, Json message)
        {
            if (from != link) return;
            heardAt = Clock.Now;
            var op = message["op"].TextOrNull;
            if (op == "error") HandleError(message["error"]);
            if (op != "update") return;
            if (message["changes"].Kind == JsonKind.Array) unfinished.AddRange(message["changes"].Items);
            if (message["via"].TextOrNull != null) via = pool.Reach(message["via"].TextOrNull, true);
            if (message["stamp"].TextOrNull != null) FinishUpdate(message);
        }

        void Ask(Link best)
        {
            link = best;
            id = ++feeds.LatestId;
            feeds.ById[id] = this;
            askedBy = link.Caller;
            heardAt = Clock.Now;
            var request = new JsonObject { { "op", "mirror" }, { "id", id }, { "context", Context }, { "identity", identity } };
            if (resumableBy == askedBy) request.Add("from", Stamp);
            link.Send(request);
            if (Synced < wantedSync) SendSync();
        }

        void SendSync() => link?.Send(new JsonObject { { "op", "sync" }, { "id", id }, { "n", wantedSync } });

        void FinishUpdate(Json last)
        {
            var view = Applied(View, unfinished);
            if (view?.Kind != JsonKind.Object)
            {
                resumableBy = null;
                BackOff(Json.Null);
                Withdraw();
                return;
            }
            foreach (var change in unfinished) Touch(change[0].Items);
            unfinished.Clear();
            View = view;
            Stamp = last["stamp"].TextOrNull;
            identity = identity ?? last.Find("identity");
            hops = 0;
            Synced = Math.Max(Synced, last["synced"].IntegerOrZero);
            resumableBy = askedBy == link.Caller ? askedBy : null;
            if (!isFlowing) pool.HandleService(link, Errand.Feed);
            isFlowing = true;
            setbacks = 0;
            failingSince = double.PositiveInfinity;
        }

        void Touch(IReadOnlyList<Json> keys)
        {
            if (keys.Count == 0) touched = null;
            var parent = touched;
            for (var depth = 0; depth < keys.Count && parent != null; depth++)
            {
                var key = keys[depth].AsString();
                if (depth == keys.Count - 1) parent[key] = null;
                else if (!parent.ContainsKey(key)) parent[key] = new Touched();
                parent = parent[key];
            }
        }

        void HandleError(Json error)
        {
            if (error["retry"].IsTrue)
            {
                BackOff(error);
            }
            else if (error["moved_to"].TextOrNull != null && View != null && hops < MaxHops)
            {
                hops++;
                Context = error["moved_to"].TextOrNull;
                resumableBy = null;
            }
            else
            {
                Error = View == null ? new RefusedException(error) : new EndedException(error);
            }
            via = null;
            ForgetRequest();
        }

        void BackOff(Json error)
        {
            var now = Clock.Now;
            waitUntil = now + pool.Backoff(setbacks++, error);
            failingSince = Math.Min(failingSince, now);
            // One error alone is not worth a second connection to the only address.
            if (now - failingSince <= Pool.PatienceWithErrors && (error["code"].TextOrNull != "unavailable" || !pool.KnowsSeveral)) return;
            failingSince = now;
            pool.Shun(link);
        }

        void Withdraw()
        {
            link?.Send(new JsonObject { { "op", "unmirror" }, { "id", id } });
            ForgetRequest();
        }

        void ForgetRequest()
        {
            feeds.ById.Remove(id);
            link = null;
            unfinished.Clear();
            isFlowing = false;
        }

        /// <summary>
        /// The view after an update, or null if that does not fit. The old view is left as it was: each object on the way to a
        /// change is copied, once.
        /// </summary>
        static Json Applied(Json view, List<Json> changes)
        {
            var copies = new HashSet<Dictionary<string, Json>>();
            try
            {
                foreach (var change in changes)
                {
                    var keys = change[0].Items;
                    if (keys.Count == 0)
                    {
                        view = change[1];
                        continue;
                    }
                    var parent = view = Writable(view ?? Json.Null, copies);
                    for (var depth = 0; depth < keys.Count - 1; depth++)
                    {
                        var child = Writable(parent[keys[depth].AsString()], copies);
                        parent.Table[keys[depth].AsString()] = child;
                        parent = child;
                    }
                    var key = keys[keys.Count - 1].AsString();
                    if (change.Items.Count > 1) parent.Table[key] = change[1];
                    else parent.Table.Remove(key);
                }
                return view;
            }
            catch (Exception fault) when (fault is FormatException || fault is ArgumentOutOfRangeException)
            {
                return null;
            }
        }

        static Json Writable(Json original, HashSet<Dictionary<string, Json>> copies)
        {
            if (copies.Contains(original.Table)) return original;
            var copy = new Dictionary<string, Json>(original.Table);
            copies.Add(copy);
            return Json.Owning(copy);
        }
    }
}
