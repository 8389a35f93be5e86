using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading.Tasks;

namespace Loom
{
    enum DialResult { None, Failed, Unauthorized }

    sealed class KnownNode
    {
        public string Address;
        public bool IsGiven;
        /// <summary>Whether any link to it has opened.</summary>
        public bool HasWorked;
        /// <summary>Only a given address has more than one.</summary>
        public readonly List<Link> Links = new List<Link>();
        /// <summary>Until when each node behind it is avoided, by the name in its <c>hello</c>.</summary>
        public readonly Dictionary<string, double> Suspects = new Dictionary<string, double>();
        public double SuspectedAt;
        public double RedialAt;
        /// <summary>Connections in a row that failed or soon ended.</summary>
        public int Failures;
        public string LastFault;
        /// <summary>How its latest dial ended, if no link has opened since.</summary>
        public DialResult LastDial;

        public bool MayDial => Links.Count == 0 && Clock.Now >= RedialAt;
        /// <summary>A hint that has never worked may be out of reach for good.</summary>
        public bool IsTrusted => IsGiven || HasWorked;
    }

    /// <summary>The nodes that a client knows of: which to dial, and which to use.</summary>
    /// <remarks>
    /// One connection, the <i>primary</i>, is always kept. Others are opened to follow <c>via</c>, and closed when unused.
    /// Leaving a node costs a handshake, and every unanswered call again. If it is the network that is short of packets, that
    /// is the worst thing to do, and thousands of clients do it at once. So a silent connection is given up only for one that
    /// works, and a client that has seen its network <i>strained</i> is slower to look for one.
    /// A <i>given</i> address, one of the options, may be a load balancer, and the only one that can be reached. So it is dialled
    /// again while its connections are in trouble, until it leads to a node that is not, and no dial of a <i>hint</i> from
    /// <c>via</c> delays it.
    /// </remarks>
    sealed class Pool
    {
        /// <summary>After retryable errors and nothing else for this long, a node may be cut off from the others.</summary>
        public const double PatienceWithErrors = 2;
        /// <summary>A node answers within 5 s. After this long a request is taken as lost.</summary>
        public const double Overdue = 6;
        /// <summary>A node that has failed in either way is avoided for a whole roam.</summary>
        const double Suspicion = 7;
        /// <summary>An address that has two links which answer is dialled again only for this long after one has failed the client.</summary>
        const double SearchLasts = 3;
        /// <summary>The client waits up to this long between such dials.</summary>
        const double SearchInterval = 1;
        /// <summary>A node that has turned a feed away is avoided for this long, in which several more can be tried.</summary>
        const double Shunning = 30;
        /// <summary>Further addresses in <c>via</c> are ignored.</summary>
        const int MaxKnownNodes = 4096;
        /// <summary>When this many routes are known they are all forgotten, at the cost of one extra hop each.</summary>
        const int MaxRoutes = 1 << 16;
        /// <summary>Routes are looked for among so many of a context's lineage. All of a long path's would take quadratic time.</summary>
        const int RouteDepth = 4;
        /// <summary>With more routes than this, they don't follow feeds. A server would stall, looking through all for each feed.</summary>
        const int MostRoutesToFollow = 1024;
        /// <summary>
        /// While there is no primary, another node is dialled after this long, without waiting for the earlier ones. The wait
        /// doubles with each further dial that is under way, since it is then more likely the network that is slow.
        /// </summary>
        const double FirstHedge = 0.2, LongestHedge = 2;
        /// <summary>While a dial of a given address hangs, another begins after this long. The first may be of a network that is gone.</summary>
        const double DialAgainAfter = 1.5;
        /// <summary>The wait before dialling a node again doubles from the first to the last of these.</summary>
        const double FirstRedial = 0.1, LongestRedial = 1.5;
        const double UnusedLifetime = 60;
        /// <summary>A link whose feeds have left is closed once it has been unused for this long, by when its calls have been answered.</summary>
        const double LeftLifetime = Overdue;
        /// <summary>A link carries a feed if one has been found there this lately. Every poll looks at them all.</summary>
        const double FeedLasts = 1;
        /// <summary>A network counts as strained for this long after the last sign.</summary>
        const double StrainLasts = 10;
        /// <summary>
        /// The allowed silence, and the waits before a ping and between dials, are then so many times as long. That still
        /// keeps a failover within 10 s.
        /// </summary>
        const int PatienceUnderStrain = 4;
        /// <summary>After so many times the allowed silence, a connection is closed even if there is no other.</summary>
        const int LongestSilence = 7;
        /// <summary>
        /// A connection has <i>stalled</i> if it falls silent before an answer would be overdue, unless it had settled.
        /// After so many stalls in a row, silence is borne for a while. That doubles with each further one, but only for a node
        /// that has stalled and come back, and so is more likely slow to reach than failing.
        /// </summary>
        const int StallsBeforeGrace = 3;

        readonly int maxConnections;
        readonly Dictionary<string, KnownNode> nodes = new Dictionary<string, KnownNode>();
        readonly Dictionary<string, KnownNode> routes = new Dictionary<string, KnownNode>();
        /// <summary>Where nodes have said that contexts are best watched.</summary>
        readonly Dictionary<string, KnownNode> feedRoutes = new Dictionary<string, KnownNode>();
        /// <summary>A link that has closed stays here until the end of the poll.</summary>
        readonly List<Link> links = new List<Link>();
        readonly Random random = new Random(Guid.NewGuid().GetHashCode());
        readonly Roaming roaming = new Roaming();
        /// <summary>The node that has served the client last, or has since been named as the one that would.</summary>
        KnownNode baseNode;
        /// <summary>When the next given address may be dialled to be the primary, and when the next hint.</summary>
        double nextHedge, nextHintHedge;
        /// <summary>When an address that has two links which answer may next be dialled.</summary>
        double nextSearch;
        /// <summary>When the latest spell of haste began. There is one in every <see cref="StrainLasts"/> at most, for the allowed silence.</summary>
        double hastyFrom = double.NegativeInfinity;
        double strainedUntil;
        /// <summary>Since when some node's latest dial has been a refusal of the token.</summary>
        double refusedSince;
        int stalls;
        /// <summary>The nodes that those were at, each once, and the latest last.</summary>
        readonly List<KnownNode> stalled = new List<KnownNode>();
        /// <summary>About when the connection that was last closed for its silence fell silent.</summary>
        double fellSilentAt = double.NegativeInfinity;
        /// <summary>When the latest grace began.</summary>
        double graceFrom;
        KnownNode lastSilent;
        double lastSilenceAt = double.NegativeInfinity;

        public Pool(Options options, Action<Link, Json> handleMessage)
        {
            if (options.Addresses.Count == 0) throw new ArgumentException("there is no address");
            HandleMessage = handleMessage;
            Dialler = new Dialler(options);
            Silence = options.Silence.TotalSeconds;
            maxConnections = options.MaxConnections;
            var token = options.Token;
            if (options.TokenSource != null) Tokens = new Tokens(options.TokenSource, false, Clock);
            else if (token != null) Tokens = new Tokens(() => Task.FromResult(token), true, Clock);
            // A random time in the past spreads clients over the nodes.
            foreach (var address in options.Addresses)
                nodes[address.Trim()] = new KnownNode { Address = address.Trim(), IsGiven = true, RedialAt = -random.NextDouble() };
        }

        public Clock Clock { get; } = new Clock();
        public Tokens Tokens { get; }
        public Dialler Dialler { get; }
        public double Silence { get; }
        public Action<Link, Json> HandleMessage { get; }
        /// <summary>An open connection for whatever has no better place.</summary>
        public Link Primary { get; private set; }
        public int Patience => Clock.Now < strainedUntil ? PatienceUnderStrain : 1;
        /// <summary>Whether a link that is owed a reply may call its node silent early.</summary>
        public bool IsHasty => Patience == 1 && (Clock.Now - hastyFrom < Silence || Clock.Now - hastyFrom >= StrainLasts);

        /// <summary>The wait after a retryable error. Its bound doubles from 10 to 200 ms, unless the node asks for longer.</summary>
        public double Backoff(int setbacks, Json error) =>
            Math.Max(Pause(Math.Min(10 << Math.Min(setbacks, 8), 200) / 1000.0), error["after_ms"].IntegerOrZero / 1000.0);

        /// <summary>The pause after a retryable error, for a sender that has backed off to so many seconds.</summary>
        public double Pause(double longest) => roaming.Pause(longest);

        /// <summary>The sound connection that serves a context without a further hop, as far as its route or an owner's tells.</summary>
        public Link Route(string context)
        {
            var known = Lineage(context).FirstOrDefault(routes.ContainsKey);
            return known == null ? null : LinkTo(routes[known]);
        }

        /// <summary>The context, and then its nearest owners, apart from the root.</summary>
        static IEnumerable<string> Lineage(string path)
        {
            for (var count = 0; path.Length > 0 && count < RouteDepth; count++)
            {
                yield return path;
                path = path.Substring(0, Math.Max(path.LastIndexOf('/'), 0));
            }
        }

        /// <summary>The connection on which to watch a context, which is kept open for that.</summary>
        public Link LinkForFeed(string context, Link present = null)
        {
            // A visit is kept as well at any node, so it holds no connection open.
            if (context.Contains("/loom.visit:")) return Primary;
            KnownNode node;
            var link = (feedRoutes.TryGetValue(context, out node) ? LinkTo(node) : null) ?? IfSound(present) ?? Primary;
            if (link == null) return null;
            if (link.FedAt == null && maxConnections > 1) link.Send(Json.Parse("{\"op\":\"guide\"}"));
            link.FedAt = Clock.Now;
            link.KeepOpen();
            return link;
        }

        /// <summary>A node has said where to watch a context. Calls within it go there too, until a reply says otherwise.</summary>
        public void HandleFeedVia(string address, string context)
        {
            var node = Reach(address, true);
            if (node == null || context == null) return;
            LearnRoute(context, node);
            if (routes.Count <= MostRoutesToFollow)
            {
                foreach (var target in routes.Keys.Where(it => it.StartsWith(context + "/", StringComparison.Ordinal)).ToList())
                    routes[target] = node;
            }
            if (feedRoutes.Count == MaxRoutes) feedRoutes.Clear();
            feedRoutes[context] = node;
        }

        /// <summary>The primary goes where the feeds are, so that a player is left with one connection.</summary>
        void FollowFeeds()
        {
            foreach (var link in links)
            {
                if (Clock.Now - Primary?.FedAt < FeedLasts) return;
                if (!(Clock.Now - link.FedAt < FeedLasts) || IfSound(link) == null) continue;
                Primary = link;
                link.HasBeenPrimary = true;
            }
        }

        /// <summary>A sound connection to the node, which may be null.</summary>
        public Link LinkTo(KnownNode node)
        {
            for (var index = 0; index < node?.Links.Count; index++)
                if (IfSound(node.Links[index]) != null) return node.Links[index];
            return null;
        }

        /// <summary>The link, if it is open, not silent, and its node is not under suspicion.</summary>
        public Link IfSound(Link link) => IsResponsive(link) && Clock.Now >= link.SuspectUntil ? link : null;

        public bool IsResponsive(Link link) => link != null && link.IsOpen && (link.Silences < Patience || Clock.Now < GraceUntil(link));

        /// <summary>For how long an answer has been awaited, not counting what a large message may need to cross.</summary>
        public double WaitedSince(double time) => Clock.Now - Math.Max(time, Primary == null ? 0 : GraceUntil(Primary));

        /// <summary>What went wrong with each node, once all have failed.</summary>
        public LoomException Failure()
        {
            var trusted = nodes.Values.Where(node => node.IsTrusted).ToList();
            if (trusted.Exists(node => node.LastFault == null)) return null;
            var refuser = trusted.Find(node => node.LastDial == DialResult.Unauthorized);
            if (refuser != null) return new RefusedException("unauthorized", $"{refuser.Address}: {refuser.LastFault}");
            var faults = string.Join("; ", trusted.Select(node => $"{node.Address}: {node.LastFault}"));
            return new LoomException("unreachable", $"no node answers: {faults}");
        }

        /// <summary>Whether every node has been tried in vain, and one has refused a token that can't be replaced.</summary>
        public bool IsLockedOut =>
            Primary == null && Tokens?.IsFixed == true
            && nodes.Values.Any(node => node.LastDial == DialResult.Unauthorized)
            && nodes.Values.All(node => !node.IsTrusted || node.LastDial != DialResult.None);

        /// <summary>After the device's sleep, its connections are probably dead, and its network is another.</summary>
        /// <remarks>Its clock is wrong until a <c>hello</c> comes, and without a link no call is dated.</remarks>
        public void NoticeWaking()
        {
            if (!Clock.HasSlept()) return;
            nextHedge = strainedUntil = 0;
            foreach (var node in nodes.Values)
            {
                node.Failures = 0;
                node.RedialAt = -random.NextDouble();
            }
            foreach (var link in links) link.Close("this device has slept");
        }

        public void HandleService(Link link, Errand errand)
        {
            baseNode = link.Node;
            link.HasFailed = false;
            roaming.HandleService(errand);
        }

        public void Suspect(Link link, Errand errand, double seconds = Suspicion)
        {
            var course = roaming.HandleSetback(errand);
            link.HasFailed = true;
            if (course == Course.Leave)
            {
                var suspects = link.Node.Suspects;
                foreach (var cleared in suspects.Where(it => it.Value <= Clock.Now).ToList()) suspects.Remove(cleared.Key);
                link.SuspectUntil = suspects[link.NodeName] = Math.Max(link.SuspectUntil, Clock.Now + seconds);
                foreach (var twin in link.Node.Links.Where(it => it.NodeName == link.NodeName)) twin.SuspectUntil = link.SuspectUntil;
                link.SuspectedAt = link.Node.SuspectedAt = Clock.Now;
            }
            else if (course == Course.Return)
            {
                foreach (var node in nodes.Values) node.Suspects.Clear();
                foreach (var other in links) other.SuspectUntil = 0;
            }
            ChoosePrimary();
        }

        /// <summary>Its node can't serve a subscription or a mirror.</summary>
        public void Shun(Link link) => Suspect(link, Errand.Feed, Shunning);

        public bool KnowsSeveral => nodes.Values.Count(node => node.IsTrusted) > 1;

        /// <summary>With an error there is no context: the address is not its host, only another node to try.</summary>
        public void HandleVia(string address, string context)
        {
            var node = Reach(address, context != null);
            if (node != null && context != null) LearnRoute(context, node);
        }

        void LearnRoute(string context, KnownNode node)
        {
            baseNode = node;
            if (routes.Count >= MaxRoutes) routes.Clear();
            // Most contexts are with their owners, so one reply teaches the way to a whole room, and a guess for its region.
            foreach (var path in Lineage(context).Where((it, height) => height < 2 || !routes.ContainsKey(it)))
                routes[path] = node;
        }

        /// <summary>Dials a node, if that is allowed and worthwhile. Saving a hop is not worth a handshake over a starved network.</summary>
        public KnownNode Reach(string address, bool isToSaveHop)
        {
            KnownNode node;
            if (!nodes.TryGetValue(address, out node))
            {
                if (maxConnections <= 1 || nodes.Count >= MaxKnownNodes || !Dialler.CanOpen(address)) return null;
                node = nodes[address] = new KnownNode { Address = address };
            }
            if (isToSaveHop ? Patience == 1 : !roaming.IsStaying) DialIfAllowed(node);
            return node;
        }

        void DialIfAllowed(KnownNode node)
        {
            if (node.MayDial && links.Count < maxConnections) Dial(node, false);
        }

        public void HandleOpened(Link link)
        {
            foreach (var node in nodes.Values) node.LastDial = DialResult.None;
            link.Node.HasWorked = true;
            if (link.IsCandidate && IfSound(Primary) != null)
            {
                link.Close("another node answered first");
                return;
            }
            double suspectUntil;
            if (link.Node.Suspects.TryGetValue(link.NodeName, out suspectUntil)) link.SuspectUntil = suspectUntil;
            var others = link.Node.Links.FindAll(other => other != link && IsResponsive(other));
            if (link.IsCandidate && others.Count >= 2)
            {
                if (others.Exists(other => other.NodeName == link.NodeName))
                {
                    roaming.HandleRepeat();
                    link.Node.Failures = 0;
                    link.Close("it leads to the same node");
                    return;
                }
                others.OrderBy(other => other.SuspectedAt).First().Close("the node does not serve");
            }
            // A slow handshake alone is no sign: a first connection often has one.
            var followsSilence = link.IsCandidate && link.OpenedAt - lastSilenceAt < StrainLasts;
            if (followsSilence && link.OpenedAt - link.DialledAt > Silence) NoteStrain();
            ChoosePrimary();
            // Their nodes may have a crowd to greet, and spend nothing on a dial that has been given up.
            if (IfSound(Primary) == null) return;
            foreach (var rival in links.Where(it => it.IsCandidate && !it.IsOpen && !it.IsClosed).ToList())
            {
                rival.IsCandidate = false;
                rival.Close("another node answered first");
            }
        }

        public void HandleSilence(Link link)
        {
            if (Clock.Now - hastyFrom >= StrainLasts) hastyFrom = Clock.Now;
            // A move has not helped. Nodes that fail together say nothing about the network, nor does one that flaps.
            var hasMoved = lastSilenceAt <= link.OpenedAt && (lastSilent != link.Node || !KnowsSeveral);
            if (hasMoved && !link.HasSettled && Clock.Now - lastSilenceAt < StrainLasts) NoteStrain();
            lastSilent = link.Node;
            lastSilenceAt = Clock.Now;
        }

        /// <summary>A silent node has spoken before any other could be reached, so the fault was on the way.</summary>
        public void HandleLateAnswer() => NoteStrain();

        public void HandleClosed(Link link, string why)
        {
            var now = Clock.Now;
            var node = link.Node;
            if (now - link.OpenedAt > LongestRedial) node.Failures = 0;
            // The jitter keeps a dead node's clients from all coming back at once.
            var wait = Math.Min(FirstRedial * (1 << Math.Min(node.Failures++, 8)), LongestRedial);
            node.RedialAt = now + roaming.Jittered(wait);
            node.Links.Remove(link);
            node.LastFault = why;
            if (double.IsInfinity(link.OpenedAt)) NoteFailedDial(node, link);
            // A lost primary or a refused dial is followed by another dial at once. A dial that ran out of time is not.
            if (link == Primary || (link.IsCandidate && now - link.DialledAt < LongestHedge)) nextHedge = nextHintHedge = now;
            ChoosePrimary();
        }

        public void Poll()
        {
            NoticeWaking();
            Tokens?.Poll();
            for (var index = 0; index < links.Count; index++) links[index].Poll();
            var hasChoice = false;
            foreach (var link in links) hasChoice |= IsResponsive(link);
            var allowed = hasChoice ? Patience : LongestSilence;
            if (!roaming.IsStaying) FollowFeeds();
            else if (baseNode != null) DialIfAllowed(baseNode);
            foreach (var link in links)
            {
                if (link.IsOpen && link.Silences >= allowed && Clock.Now >= GraceUntil(link)) LeaveSilent(link);
                else if (link != Primary && IsSpent(link)) link.Close("no longer needed");
            }
            links.RemoveAll(link => link.IsClosed);
            ChoosePrimary();
            if (IfSound(Primary) != null) return;
            DialCandidate(true);
            DialCandidate(false);
        }

        public void Close()
        {
            foreach (var link in links) link.Close("the client is closed");
        }

        /// <remarks>A link that is kept through a stay would be tried after it, in place of a node that has not failed yet.</remarks>
        bool IsSpent(Link link) =>
            (link.HasFailed && roaming.IsStaying) || Clock.Now - link.UsedAt > (link.FedAt == null ? UnusedLifetime : LeftLifetime);

        /// <remarks>A message that takes longer to cross than the allowed silence stalls every connection, soon after it has opened.</remarks>
        void LeaveSilent(Link link)
        {
            link.Close("the node is silent");
            // It comes to the primary next, and a node that flaps does not. Connections that fall silent together count once.
            if (!link.HasBeenPrimary || link.OpenedAt < fellSilentAt) return;
            fellSilentAt = Clock.Now - link.Silences * Silence;
            // The quiet before the ping was silence too.
            if (link.HasSettled || fellSilentAt - link.OpenedAt >= Overdue + PatienceUnderStrain * Silence)
            {
                stalls = 0;
                stalled.Clear();
                return;
            }
            if (stalled.Remove(link.Node) || stalls <= StallsBeforeGrace) stalls++;
            stalled.Add(link.Node);
            graceFrom = Clock.Now;
        }

        /// <summary>A failure counts only if its dial began after the first refusal. The network may have been down before.</summary>
        void NoteFailedDial(KnownNode node, Link link)
        {
            if (link.WasRefused && nodes.Values.All(it => it.LastDial != DialResult.Unauthorized))
            {
                refusedSince = Clock.Now;
                foreach (var it in nodes.Values) it.LastDial = DialResult.None;
            }
            if (link.WasRefused) node.LastDial = DialResult.Unauthorized;
            else if (link.DialledAt >= refusedSince) node.LastDial = DialResult.Failed;
        }

        /// <summary>Until then the link does not count as silent.</summary>
        double GraceUntil(Link link) =>
            stalls < StallsBeforeGrace || link.HasSettled
                ? 0
                : graceFrom + Silence * Math.Pow(2, stalled.Contains(link.Node) ? stalls : StallsBeforeGrace);

        /// <summary>Dials a given address or a hint, if one is due.</summary>
        void DialCandidate(bool isGiven)
        {
            var now = Clock.Now;
            if (now < (isGiven ? nextHedge : nextHintHedge)) return;
            var due = nodes.Values.Where(node => node.IsGiven == isGiven && IsDue(node)).ToList();
            if (due.Count == 0) return;
            var best = due.OrderBy(node => node.Links.Count).ThenBy(node => node.RedialAt).First();
            var underWay = links.Count(link => link.IsCandidate && link.Node.IsGiven == isGiven);
            // After several stalls, the first dial is to a node that has stalled, since only that can get a long grace.
            if (stalls >= StallsBeforeGrace && underWay == 0) best = stalled.FindLast(node => node.MayDial && due.Contains(node)) ?? best;
            var next = now + Math.Min(FirstHedge * Patience * (1 << Math.Min(underWay, 8)), LongestHedge);
            if (isGiven) nextHedge = next;
            else nextHintHedge = next;
            // A given address has a head start, unless it has just failed.
            if (isGiven && best.LastDial == DialResult.None) nextHintHedge = Math.Max(nextHintHedge, now + FirstHedge * Patience);
            if (best.Links.Count > 0) nextSearch = now + roaming.Jittered(SearchInterval);
            Dial(best, true).Poll();
        }

        /// <summary>Whether it may be dialled to be the primary. Two links that answer but can't serve may point to the cluster.</summary>
        bool IsDue(KnownNode node)
        {
            if (Clock.Now < node.RedialAt || (node.Links.Count > 0 && !node.IsGiven)) return false;
            if (node.Links.Exists(link => link.IsCandidate && Clock.Now - link.DialledAt < DialAgainAfter)) return false;
            var isSearchDue = Clock.Now >= nextSearch && Clock.Now - node.SuspectedAt < SearchLasts;
            return isSearchDue || node.Links.Count(IsResponsive) < 2;
        }

        Link Dial(KnownNode node, bool isCandidate)
        {
            var link = new Link(node, this, isCandidate);
            // A further link may lead to another node.
            if (node.Links.Count == 0) link.SuspectedAt = node.SuspectedAt;
            node.Links.Add(link);
            links.Add(link);
            return link;
        }

        /// <summary>Keeps a sound primary. Failing that, takes an open link: not a silent one, and the one suspected longest ago.</summary>
        /// <remarks>During a stay, the base comes first.</remarks>
        void ChoosePrimary()
        {
            if (roaming.IsStaying && LinkTo(baseNode) != null)
            {
                Primary = LinkTo(baseNode);
                Primary.HasBeenPrimary = true;
            }
            if (IfSound(Primary) != null) return;
            Primary = null;
            foreach (var link in links)
            {
                if (!link.IsOpen) continue;
                var lead = Primary == null ? 1 : Fitness(link) - Fitness(Primary);
                if (lead > 0 || (lead == 0 && link.SuspectedAt < Primary.SuspectedAt)) Primary = link;
            }
            if (Primary != null) Primary.HasBeenPrimary = true;
        }

        int Fitness(Link link) => (IsResponsive(link) ? 1 : 0) + (IfSound(link) != null ? 1 : 0);

        void NoteStrain() => strainedUntil = Clock.Now + StrainLasts;
    }
}
