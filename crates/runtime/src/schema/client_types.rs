//! Refuses a build whose clients would send or get a type that does not survive JSON.

use std::collections::BTreeSet;

use loom_protocol::schema::{Difference, explain};

use crate::context::{FieldVisitor, MethodSchemas, events_of};
use crate::data::{FindFlaws, Types, flaws};
use crate::view::ViewBuilder;
use crate::{Context, Data, Fact, Root};

/// # Errors
/// Each place where clients of the application whose root is an `R` would meet such a type, with what to write instead.
pub(crate) fn check<R: Root>() -> Result<(), String> {
    let mut search = Search::default();
    search.visit::<R>();
    if search.found.is_empty() {
        return Ok(());
    }
    let places = explain(&Vec::from_iter(search.found));
    Err(format!("clients would send or get types that JSON does not keep as they are:\n{places}"))
}

#[derive(Default)]
struct Search {
    kinds: BTreeSet<&'static str>,
    found: BTreeSet<Difference>,
}

/// Where clients meet a type.
enum Place<'a> {
    Argument { event: &'a str, name: Option<&'a str> },
    Result { event: &'a str },
    Refusal { field: &'a str },
    Outputs,
    Feed(&'a str),
    VisibleField(&'a str),
}

impl Search {
    fn visit<C: Context>(&mut self) {
        if !self.kinds.insert(C::KIND) {
            return;
        }
        let mut types = Types::default();
        let mut methods = MethodSchemas::new(&mut types);
        C::describe_methods(&mut methods);
        for (event, name, flaws) in methods.event_arguments {
            self.check(C::KIND, &Place::Argument { event: &event, name }, flaws);
        }
        for event in events_of::<C>() {
            self.check(C::KIND, &Place::Result { event: event.name }, event.answers.result.flaws);
            for &(field, flaws) in event.answers.refusal_fields {
                self.check(C::KIND, &Place::Refusal { field }, flaws);
            }
        }
        for (field, values) in ViewBuilder::new(C::VERSION, C::describe_view).types() {
            self.check(C::KIND, &Place::VisibleField(field), values.flaws);
        }
        C::each_field(self);
    }

    fn check(&mut self, kind: &str, place: &Place<'_>, flaws: FindFlaws) {
        for (flaw, remedy) in flaws().explain(matches!(place, Place::Argument { .. })) {
            let (name, steps) = place.describe();
            let change = format!("in `{kind}`, {name} has the type {flaw}");
            self.found.insert(Difference { change, remedy: format!("{remedy}{steps}") });
        }
    }
}

impl Place<'_> {
    /// Its name, and what it takes to change its type if values of that are stored.
    fn describe(&self) -> (String, String) {
        match self {
            Self::Argument { event, name } => (
                name.map_or_else(
                    || format!("the `#[args]` of `{event}`"),
                    |name| format!("the argument `{name}` of `{event}`"),
                ),
                format!(
                    " If timers or follow-ups may be pending for `{event}`, make it `#[internal]`, and add another event."
                ),
            ),
            Self::Result { event } => (format!("the result of `{event}`"), String::new()),
            Self::Refusal { field } => {
                (format!("the refusal's field `{field}`"), " Or take away its `#[visible]`.".to_owned())
            }
            Self::Outputs => ("an output".to_owned(), String::new()),
            Self::Feed(feed) => (
                format!("a record of the feed `{feed}`"),
                format!(
                    " If the feed has records, start one with another name, and declare `retired = [\"{feed}\"]` on the root."
                ),
            ),
            Self::VisibleField(field) => (
                format!("the visible field `{field}`"),
                format!(
                    " If the field has stored values, raise the `version`, and convert them in an \
                     `#[upgrade(converts = [\"{field}\"])]`, where `cx.former` still reads the old type. Or take away its `#[visible]`."
                ),
            ),
        }
    }
}

impl<C: Context> FieldVisitor<C> for Search {
    fn children<T: Context>(&mut self, _: &'static str) {
        self.visit::<T>();
    }

    fn outputs<T: Data>(&mut self, _: &'static str) {
        self.check(C::KIND, &Place::Outputs, flaws::<T>);
    }

    fn feed<T: Fact>(&mut self, _: &'static str) {
        self.check(C::KIND, &Place::Feed(T::FEED), flaws::<T>);
    }
}
