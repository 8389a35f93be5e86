using System;

namespace Loom
{
    /// <summary>Something that the client can't put right by itself.</summary>
    public class LoomException : Exception
    {
        internal LoomException(string code, string message, string movedTo = null, string stamp = null)
            : base($"{message} ({code})")
        {
            Code = code;
            MovedTo = movedTo;
            Stamp = stamp;
        }

        internal LoomException(Json error, string stamp = null)
            : this(error["code"].TextOrNull, error["message"].TextOrNull, error["moved_to"].TextOrNull, stamp) { }

        /// <summary>
        /// For programs. The client's own are <c>unreachable</c>, <c>closed</c>, <c>backlog</c>, <c>given_up</c>,
        /// <c>already_subscribed</c>, and <c>unexpected_result</c> for an event that committed with a result of another type.
        /// </summary>
        public string Code { get; }

        /// <summary>With <c>no_such_context</c>: where the context went, if it changed owner lately.</summary>
        public string MovedTo { get; }

        /// <summary>The event's place in the order, if it is known to have one.</summary>
        public string Stamp { get; }
    }

    /// <summary>The event took its place in the order and changed nothing.</summary>
    public sealed class RejectedException : LoomException
    {
        internal RejectedException(Json rejection, string stamp) : base(rejection, stamp)
        {
            Fields = rejection["fields"];
        }

        /// <summary>The named fields of the application's refusal, or else <see cref="Json.Null"/>.</summary>
        public Json Fields { get; }
    }

    /// <summary>
    /// A final error. After <c>unauthorized</c>, <c>forbidden</c> or <c>expired</c>, an earlier copy of a call may have
    /// taken effect.
    /// </summary>
    public class RefusedException : LoomException
    {
        internal RefusedException(string code, string message) : base(code, message) { }
        internal RefusedException(Json error) : base(error) { }

        /// <summary>Whether no other copy of the call can have taken effect.</summary>
        internal bool WasOnlyCopy { get; set; }
    }

    /// <summary>A subscription or mirror is over: its context is gone, or the caller has lost the right to it.</summary>
    public sealed class EndedException : RefusedException
    {
        internal EndedException(string code, string message) : base(code, message) { }
        internal EndedException(Json error) : base(error) { }
    }
}
