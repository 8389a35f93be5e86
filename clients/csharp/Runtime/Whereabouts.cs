using System.Collections.Generic;
using System.Text.RegularExpressions;
using System.Threading.Tasks;

namespace Loom
{
    /// <summary>Where one session last found each <c>kind:name</c>.</summary>
    sealed class Whereabouts
    {
        /// <summary>With more paths than this, they are all forgotten.</summary>
        const int MaxPaths = 1024;
        static readonly Regex Named = new Regex(@"^[A-Za-z0-9_.-]{1,64}:[A-Za-z0-9_.-]{1,64}\z");

        readonly Dictionary<string, string> paths = new Dictionary<string, string>();

        public static bool IsNamed(string target) => !string.IsNullOrEmpty(target) && target[0] != '/' && Named.IsMatch(target);

        public async Task<Committed<Json>> Call(Session session, string target, string name, Json args)
        {
            var committed = await Reach(session, target, name, args);
            if (paths.Count >= MaxPaths) paths.Clear();
            paths[target] = committed.Path;
            return committed;
        }

        async Task<Committed<Json>> Reach(Session session, string target, string name, Json args)
        {
            string path;
            try
            {
                if (paths.TryGetValue(target, out path)) return await session.CallFollowing(path, name, args);
            }
            // Neither a guard nor a rule tells whether its context is still there.
            catch (LoomException error) when (error.Code == "no_such_context" || error.Code == "forbidden")
            {
                paths.Remove(target);
                if ((error as RefusedException)?.WasOnlyCopy == false) throw;
            }
            var parts = target.Split(':');
            path = await session.Find(parts[0], parts[1]);
            if (path == null) throw new RefusedException("no_such_context", $"no {parts[0]} has the name {parts[1]}");
            return await session.CallFollowing(path, name, args);
        }
    }
}
