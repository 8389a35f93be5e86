//! A follow-up must be applied or reported exactly once, and in order.

use std::collections::BTreeMap;

use anyhow::ensure;
use loom::Name;
use loom_test_apps::harbor::{Mail, UNLUCKY};
use serde_json::json;

use crate::support::{DOCKS, dock, during, eventually, harbor, upheaval};

#[test]
fn each_is_applied_or_reported_once_and_in_order() {
    let (mut cluster, caller, docks) = harbor(&[]);
    let mut sent = BTreeMap::<(u64, u64), u64>::new();
    during(
        || upheaval(&mut cluster, &docks),
        |random| {
            let from = random.below(DOCKS);
            let (to, letters) = ((from + 1 + random.below(DOCKS - 1)) % DOCKS, 1 + random.below(3));
            caller.send(&dock(from), "write", json!({"to": to.to_string(), "letters": letters}));
            *sent.entry((from, to)).or_default() += letters;
        },
    );

    eventually(|| {
        let mail: Vec<Mail> = docks.iter().map(|dock| caller.call(dock, "mail", json!({}))).collect();
        assert!(mail.iter().all(|mail| mail.disorder == 0), "{mail:?}");
        for (&(from, to), &count) in &sent {
            let (sender, receiver) = (&mail[from as usize], &mail[to as usize]);
            let last = |numbers: &BTreeMap<Name, u64>, dock: u64| numbers.get(&Name::from(dock)).copied().unwrap_or(0);
            assert_eq!(last(&sender.sent, to), count);
            ensure!(last(&receiver.received, from) == count - u64::from(count.is_multiple_of(UNLUCKY)), "{mail:?}");
            ensure!(last(&sender.returned, to) == count - count % UNLUCKY, "{mail:?}");
        }
        Ok(())
    });
}
