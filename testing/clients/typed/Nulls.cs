// An argument or a member that is null is sent as null, and one that is left out is not sent.

using System;
using System.Threading.Tasks;
using Awkward;
using Loom;

namespace Awkward
{
    // The generated code finds this before the client's.
    public sealed class Session
    {
        public Json Sent;

        public Task<Committed<T>> Call<T>(string to, string name, Json args, Func<Json, T> read)
        {
            Sent = args;
            return null;
        }
    }
}

static class Nulls
{
    static void Main()
    {
        var session = new Awkward.Session();
        var world = new WorldContext(session);
        world.Patch();
        Check(session.Sent, "{}");
        world.Patch(limit: null, title: null);
        Check(session.Sent, "{'limit':null,'title':null}");
        world.Patch(limit: 3, class_: Class.Knight, title: "a");
        Check(session.Sent, "{'limit':3,'class':'Knight','title':'a'}");

        Check(new Patch().ToJson(), "{}");
        Check(new Patch { Limit = null, Title = "a" }.ToJson(), "{'limit':null,'title':'a'}");
        Check(Patch.FromJson(Json.Parse("{\"class\":null}")).ToJson(), "{'class':null}");
    }

    static void Check(Json sent, string expected)
    {
        if (!sent.Equals(Json.Parse(expected.Replace('\'', '"')))) throw new InvalidOperationException($"sent {sent}, not {expected}");
    }
}
