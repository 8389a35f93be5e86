using System;
using System.Diagnostics;
using System.Text;
using System.Threading.Tasks;

namespace Loom
{
    /// <summary>The latest <c>hello</c>, carried forward on the steady clock.</summary>
    sealed class Clock
    {
        /// <summary>If this device's two clocks part by more than this, it has slept or its wall clock was set.</summary>
        const double LargestDrift = 2;

        static readonly Stopwatch Running = Stopwatch.StartNew();
        double offset = WallOffset;
        double lastWallOffset = WallOffset;

        /// <summary>The time for waits and deadlines, in seconds. It ignores the wall clock, which may be set at any time.</summary>
        public static double Now => Running.Elapsed.TotalSeconds;

        static double WallOffset => DateTimeOffset.UtcNow.ToUnixTimeMilliseconds() / 1000.0 - Now;

        public double ClusterSeconds => Now + offset;
        public long ClusterMs => (long)(ClusterSeconds * 1000);

        /// <remarks>A <c>hello</c> that has been awaited for long, as by a suspended process, may be that old. It only bounds the time.</remarks>
        public void Correct(long clusterMs, double askedAt, double heardAt)
        {
            double least = clusterMs / 1000.0 - heardAt, most = clusterMs / 1000.0 - askedAt;
            offset = most - least > LargestDrift ? Math.Max(least, Math.Min(offset, most)) : least;
        }

        /// <summary>Whether the device has slept since this was last asked. The steady clock stands still then.</summary>
        public bool HasSlept()
        {
            var earlier = lastWallOffset;
            lastWallOffset = WallOffset;
            return lastWallOffset - earlier > LargestDrift;
        }
    }

    /// <summary>Keeps one fresh token for all of a client's connections.</summary>
    sealed class Tokens
    {
        /// <summary>The source is asked no more often than this, even if it fails or gives expired tokens.</summary>
        const double ShortestUse = 0.5;
        const double FetchTimeout = 10;
        /// <summary>A token that can't be replaced is given up this long before it expires, so that no call arrives after that.</summary>
        const double LastUse = 1;

        static readonly string[] ClaimsOfCaller = { "iss", "sub", "role", "aud", "azp", "client_id" };

        readonly Func<Task<string>> source;
        readonly Clock clock;
        Task<string> fetching;
        double askedAt = double.NegativeInfinity;
        string latest;
        double expiresAt;
        bool isRefused;

        public Tokens(Func<Task<string>> source, bool isFixed, Clock clock)
        {
            IsFixed = isFixed;
            this.source = source;
            this.clock = clock;
        }

        /// <summary>The source always gives the same token, so nothing is gained by waiting for another.</summary>
        public bool IsFixed { get; }

        /// <summary>A token with at least half its life left, if the source gives one; or else the last one while it lasts.</summary>
        public string Current => Fault != null && IsNearlyOver ? null : latest;

        /// <summary>Equal for two tokens only if they have the same issuer, subject, role and audience. A node may take the role from the last.</summary>
        public string Caller { get; private set; }

        /// <summary>Why the latest fetch failed, if it did.</summary>
        public string Fault { get; private set; }

        /// <summary>Whether to wait for the source before using the token, as when a game returns from the background.</summary>
        public bool IsPending => (isRefused || IsNearlyOver) && (fetching != null || IsDue);

        /// <summary>Whether the token is about to expire while the source fails, or has yet to answer.</summary>
        public bool IsLapsing => IsNearlyOver && (Fault != null || fetching != null);

        bool IsNearlyOver => expiresAt - clock.ClusterSeconds < LastUse;
        bool IsDue => Clock.Now - askedAt >= Math.Max(isRefused ? 0 : expiresAt - clock.ClusterSeconds, ShortestUse);

        public bool HasExpired(string token) => ExpiryOf(ClaimsOf(token)) <= clock.ClusterSeconds;

        /// <summary>A node has refused this token, so the source is asked again, whatever its life.</summary>
        public void HandleRefusal(string token) => isRefused |= token == latest;

        public void Poll()
        {
            if (fetching == null)
            {
                if (!IsDue) return;
                askedAt = Clock.Now;
                fetching = Fetch();
            }
            if (!fetching.IsCompleted && Clock.Now - askedAt < FetchTimeout) return;
            if (fetching.Status == TaskStatus.RanToCompletion && fetching.Result != null)
            {
                latest = fetching.Result;
                isRefused = false;
                Fault = null;
                var claims = ClaimsOf(latest);
                expiresAt = ExpiryOf(claims);
                Caller = claims["sub"].IsNull ? latest : string.Join(":", Array.ConvertAll(ClaimsOfCaller, name => claims[name].ToString()));
            }
            else
            {
                Fault = $"no token could be had: {fetching.Exception?.InnerException.Message ?? "none came in time"}";
            }
            fetching = null;
            askedAt = Clock.Now;
        }

        Task<string> Fetch()
        {
            try
            {
                return source() ?? Task.FromResult<string>(null);
            }
            catch (Exception fault)
            {
                return Task.FromException<string>(fault);
            }
        }

        static double ExpiryOf(Json claims) => claims["exp"].Kind == JsonKind.Number ? claims["exp"].AsDouble() : double.PositiveInfinity;

        static Json ClaimsOf(string token)
        {
            var parts = token.Split('.');
            if (parts.Length < 2) return Json.Null;
            var claims = parts[1].Replace('-', '+').Replace('_', '/').PadRight((parts[1].Length + 3) / 4 * 4, '=');
            try
            {
                return Json.Parse(Encoding.UTF8.GetString(Convert.FromBase64String(claims)));
            }
            catch (FormatException)
            {
                return Json.Null;
            }
        }
    }
}
