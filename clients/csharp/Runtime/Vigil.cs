using System;

namespace Loom
{
    enum BeatResult { Wait, Ping, Silent }

    /// <summary>When to ping a node, and when to call it silent. What to do about that is the pool's decision.</summary>
    sealed class Vigil
    {
        /// <summary>
        /// Silence is counted in beats, of which the allowed silence has this many. A game that stalls misses its beats, and
        /// so does not blame the node.
        /// </summary>
        public const int BeatsPerSilence = 10;
        /// <summary>A node that owes a reply is pinged after so many quiet beats, or after one by a hasty client on a quick link.</summary>
        const int BeatsBeforePing = 2;
        /// <summary>A hasty client gives such a node so many beats to answer the ping, and the link's lag.</summary>
        const int HastyBeats = 2;

        int beatsSinceHeard;
        /// <summary>Twice the beats of the slowest recent round trip. A slow link or a busy node is given that much longer.</summary>
        int lag;

        /// <summary>For how many times the allowed silence nothing has come.</summary>
        public int Silences { get; private set; }
        /// <summary>Counted from the beat that ended with the ping. One is enough, since TCP repeats it.</summary>
        public int UnansweredBeats { get; private set; }

        public void HandleFrame()
        {
            if (UnansweredBeats > 0) NoteRoundTrip(UnansweredBeats - 1);
            Silences = UnansweredBeats = beatsSinceHeard = 0;
        }

        public void NoteRoundTrip(double beats) => lag = Math.Max(lag - 1, 2 * (int)Math.Min(beats, BeatsPerSilence));

        /// <summary><paramref name="patience"/> stretches the quiet before a ping.</summary>
        public BeatResult HandleBeat(bool isOwed, int patience, bool isHasty)
        {
            var quietBeats = BeatsPerSilence - 1;
            if (isOwed) quietBeats = isHasty && lag == 0 ? 1 : BeatsBeforePing;
            // The first beat after a frame may come at once, so it is the second that ends a quiet beat.
            if (++beatsSinceHeard > quietBeats * patience || UnansweredBeats > 0) UnansweredBeats++;
            var isLate = isOwed && isHasty && UnansweredBeats > HastyBeats + lag;
            if (Math.Max((UnansweredBeats + BeatsBeforePing - 1) / BeatsPerSilence, isLate ? 1 : 0) <= Silences)
                return UnansweredBeats == 1 ? BeatResult.Ping : BeatResult.Wait;
            Silences++;
            return BeatResult.Silent;
        }
    }
}
