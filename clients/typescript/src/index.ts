export { Client } from "./client.js";
export type { Batch, Fact } from "./consumer.js";
export { Ended, LoomError, Refused, Rejected } from "./errors.js";
export type { MemberAt, Mirror } from "./mirror.js";
export type { Options } from "./options.js";
export type {
  AnyApplication,
  Application,
  ArgsOf,
  EventName,
  FeedsOf,
  OutputOf,
  RejectionOf,
  ResultOf,
  ViewOf,
} from "./schema.js";
export type { Committed, Session } from "./session.js";
export { nameOfSubject } from "./subject.js";
export type { Subscription, Update } from "./subscription.js";
export type { Visit } from "./visit.js";
