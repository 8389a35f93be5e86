//! What a consumer would read from a feed.

use loom_protocol::facts::{Place, READ, address_of};
use loom_protocol::{Encoding, Payload};
use serde::Deserialize;

use super::{Sandbox, server, settle};
use crate::encoding::encode;
use crate::{Fact, Root};

#[derive(Deserialize)]
struct Batch<T> {
    cursor: String,
    behind: u64,
    records: Vec<Record<T>>,
}

#[derive(Deserialize)]
struct Record<T> {
    data: T,
}

impl<R: Root> Sandbox<R> {
    /// The facts that the feed of `T` keeps, oldest first.
    #[track_caller]
    pub fn facts<T: Fact>(&self) -> Vec<T> {
        let (feed, mut facts) = (address_of(T::FEED).expect("a feed has a name"), Vec::new());
        let mut place = Place { consumer: "sandbox".into(), cursor: None };
        loop {
            let args = Payload { encoding: Encoding::Binary, bytes: encode(&place) };
            let answer = settle::<Batch<T>>(self.engine.borrow_mut().call(&server(), &feed, READ, args));
            let batch = answer.unwrap_or_else(|declined| panic!("`{}` can't be read: {declined}", T::FEED));
            facts.extend(batch.records.into_iter().map(|record| record.data));
            if batch.behind == 0 {
                return facts;
            }
            place.cursor = Some(batch.cursor);
        }
    }
}
