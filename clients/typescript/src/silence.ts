// When to ping a node, and when to call it silent. What to do about that is the pool's decision.

/**
 * Silence is counted in beats, of which the allowed silence has this many. A frozen tab misses its beats, and so does
 * not blame the node.
 */
export const BEATS_PER_SILENCE = 10;
/** A node that owes a reply is pinged after so many quiet beats, or after one by a hasty client on a quick link. */
const BEATS_BEFORE_PING = 2;
/** A hasty client gives such a node so many beats to answer the ping, and the link's lag. */
const HASTY_BEATS = 2;

/** One link's watch on its node. */
export class Vigil {
  /** For how many times the allowed silence nothing has come. */
  silences = 0;
  /** Counted from the beat that ended with the ping. One is enough, since TCP repeats it. */
  unansweredBeats = 0;
  private beatsSinceHeard = 0;
  /** Twice the beats of the slowest recent round trip. A slow link or a busy node is given that much longer. */
  private lag = 0;

  handleFrame(): void {
    if (this.unansweredBeats > 0) this.noteRoundTrip(this.unansweredBeats - 1);
    this.silences = this.unansweredBeats = this.beatsSinceHeard = 0;
  }

  noteRoundTrip(beats: number): void {
    this.lag = Math.max(this.lag - 1, 2 * Math.min(Math.floor(beats), BEATS_PER_SILENCE));
  }

  /** `patience` stretches the quiet before a ping. */
  handleBeat(isOwed: boolean, patience: number, isHasty: boolean): "ping" | "silent" | undefined {
    // The first beat after a frame may come at once, so it is the second that ends a quiet beat.
    const quietBeats = !isOwed ? BEATS_PER_SILENCE - 1 : isHasty && this.lag === 0 ? 1 : BEATS_BEFORE_PING;
    if (++this.beatsSinceHeard > quietBeats * patience || this.unansweredBeats > 0) this.unansweredBeats++;
    const isLate = isOwed && isHasty && this.unansweredBeats > HASTY_BEATS + this.lag;
    const whole = Math.floor((this.unansweredBeats + BEATS_BEFORE_PING - 1) / BEATS_PER_SILENCE);
    if (Math.max(whole, Number(isLate)) <= this.silences) return this.unansweredBeats === 1 ? "ping" : undefined;
    this.silences++;
    return "silent";
  }
}
