//! The attribute macros of Loom's authoring API. Use them through the `loom` library, whose guide has examples.
//!
//! They only write what follows from an author's types: tables of methods, structs of arguments and typed references.
//! All behaviour lives in the library.

mod blocks;
mod context;
mod data;
mod events;
mod home;
mod members;
mod method;
mod options;
mod own_call;
mod presence;
mod refusal;
mod rule;
mod task;
mod view;

use proc_macro::TokenStream;
use quote::ToTokens;

/// Declares a type of context: a struct whose fields are `Value`, `Map`, `Counter`, `Recent`, `Children` or `Outputs`.
///
/// | option | meaning | default |
/// | --- | --- | --- |
/// | `owner = Region` | Who may own it. Several, the deepest first: `owner = [Drive, Self]`. | none: it is the root |
/// | `kind = "room"` | Its kind in paths. | the type's name in snake case |
/// | `placement = Apart` | A `Placement`. | `Free` |
/// | `subscribe = RULE` | Which players may subscribe to it. | none |
/// | `mirror = RULE` | Which players may mirror it, beside those in its `#[viewers]` map. | none |
/// | `findable = RULE` | Clients can find it by name alone; the rule says which players may. | not findable |
/// | `unique` | It is findable, and no two have one name. See `Cx::create_unique` and `Cx::send_named`. | each owner has its own names |
/// | `version = 2` | Older state goes through its `#[upgrade]` method on first use. | 1 |
/// | `retired = ["gems"]` | Fields, their members (`"bag.gems"`), kinds of children, and arguments (`"pay.coins"`) whose stored values are abandoned on purpose. `field:`, `kind:`, `method:` or `feed:` before a name tells namesakes apart. | none |
///
/// A rule is a `bool` expression in which `caller` is an `Applicant`. Servers and operators pass every rule.
///
/// | on a field | meaning |
/// | --- | --- |
/// | `#[visible]` | Mirrors show it. With `(to = target)`, only to the subject that has the context's name. |
/// | `#[visible(to = all)]` | An owner's mirror shows it also to those who are not among the context's `#[viewers]`. |
/// | `#[visible(to = FUNCTION)]` | Mirrors show each entry to the `Group`s that the function gives for it. On `Children`, it is given each child's `Name`. |
/// | `#[viewers]`, `#[viewers(FUNCTION)]` | The keys of this `Map<Name, V>` may mirror the context, in the groups of their values. |
/// | `#[groups(FUNCTION)]` | This `Value` gives the groups that see the context in its owner's view. |
///
/// For `Room`, this also defines `RoomRef`, through which owners call its methods, and `RoomCalls`, through which
/// follow-ups, timers and tests do.
#[proc_macro_attribute]
pub fn context(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(item, |item| context::expand(options.into(), item))
}

/// Declares a context's methods. Each context type has one main `impl` block, in the module of its struct.
///
/// `#[loom::events(with = [trade, crate::guilds])]` on that block adds a block from each of those modules. Such a block names
/// its context by a path: `#[loom::events] impl super::World`.
///
/// | on a method | meaning |
/// | --- | --- |
/// | `#[event]` | Clients, owners, follow-ups and timers may call it. |
/// | `#[event(read_only)]` | It fails if it writes, whoever has called it. |
/// | `#[event(allow = RULE)]` | Players may send it if `RULE`, which sees `caller` and the arguments, is true. |
/// | `#[event(guard = RULE)]` | Like `allow`, but `RULE` runs at the start of the event, and also sees `self`. If there are several, all must hold. |
/// | `#[event(home = ARGUMENT)]` | It runs where that `Address` is, which may also be a member of the `#[args]` struct. It has no `self`, only what its context owns. |
/// | `#[query]` | A read-only event that leaves no retry record, so a retry may get a newer answer. It may have `allow` and `home`. |
/// | `#[internal]` | Owners, follow-ups and timers may call it, but no client. |
/// | `#[on_rejected(Account::deposit)]` | Runs when such a follow-up of this context was rejected. It may take any of that method's arguments, by their names and types. |
/// | `#[on_rejected]` | Runs for any other rejected follow-up. |
/// | `#[on_finished(charge)]` | Takes the result of that [task](macro@task), or its input and then its result. |
/// | `#[on_join(allow = RULE, grace = "10s")]` | Admits or refuses a visit. It may take the `&Visit`, and arguments from the client. |
/// | `#[on_leave]` | Runs when a visit has ended. It may take `visit: Visit` and `why: Left`. |
/// | `#[upgrade]` | Brings state of an older `version`, which is its argument, up to date. |
/// | `#[upgrade(converts = ["silver"])]` | The same, where it takes out or rewrites fields that have been dropped or retyped. |
///
/// A marked method that returns an error has changed nothing, also when another method of its own context has called it.
///
/// A method's parameters are its arguments, by name. `&Cx` and `&Undelivered` are supplied by Loom. One marked
/// `#[default]`, or of an `Option` type, may be left out. One marked `#[args]` is a struct of all the arguments.
#[proc_macro_attribute]
pub fn events(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(item, |block| events::expand(options.into(), block))
}

/// Declares a task: `async fn charge(task: &Task, order: Order) -> Result<Receipt, Retry>`.
///
/// It may do any I/O, and runs on a Tokio runtime. An event starts it with `cx.start::<charge>(order)`, and its context
/// takes the result in an `#[on_finished(charge)]` method.
///
/// | option | meaning | default |
/// | --- | --- | --- |
/// | `concurrency = 4` | How many tries may run at once on one node. | 16 |
/// | `timeout = "10s"` | When a try is dropped, and counts as failed. | 30 s |
/// | `backoff = "250ms"` | The longest pause after the first failure. It doubles six times, and a random part of up to half is taken off. | 1 s |
/// | `deadline = "1day"` | How long after its start it is parked, if it has no result. | 1 h |
/// | `name = "charge"` | The name under which it is stored. It does not start with `loom.`, `^` or `$`. | the function's |
#[proc_macro_attribute]
pub fn task(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(item, |item| task::expand(options.into(), &item))
}

/// Makes a struct or enum `loom::Data`: fit to be an argument, a result, an output or a stored value. Its fields must be data too.
///
/// It derives `Clone`, `Debug`, `PartialEq`, `Serialize`, `Deserialize` and `JsonSchema`. Only the `#[serde(..)]` options with which
/// every value comes back as it was compile:
///
/// | option | condition |
/// | --- | --- |
/// | `rename`, `rename_all`, `rename_all_fields`, `alias` | No name is used twice, and the name that is written is also read. |
/// | `default`, `transparent`, `deny_unknown_fields`, `bound`, `expecting` | |
/// | `tag` with `content` | |
/// | `tag` alone | A variant holds nothing, named members, or one struct. No 128-bit integer is anywhere within. |
/// | `skip_serializing_if` | With `default`, and with `Option::is_none`, `Not::not`, or the `is_empty` of a string or a collection. |
/// | `skip` | On a `PhantomData`. |
///
/// With `#[loom::data(check = FUNCTION)]`, a client's call is a `bad_request` if the function refuses a value anywhere in its arguments.
/// The function takes `&Self`, and returns a `bool` or a `Result<(), impl Display>`. It runs after the event's `allow` rule. A type may have several.
/// Stored values, and those that contexts pass to each other, are not checked. So a stricter check never makes state unreadable.
#[proc_macro_attribute]
pub fn data(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(item, |item| data::expand(options.into(), item))
}

/// Makes an enum the reasons for which events are rejected.
///
/// A variant's name in snake case is its code, and its doc comment is its message, which may mention `{fields}`.
/// Clients also get, as data, the numbers, texts and addresses that the message quotes in full, and any field marked `#[visible]`.
#[proc_macro_attribute]
pub fn refusal(options: TokenStream, item: TokenStream) -> TokenStream {
    syn::parse_macro_input!(options as syn::parse::Nothing);
    expand(item, refusal::expand)
}

/// Checks and describes a `#[loom::data]` type. Only a derive sees an item after its `cfg` and `cfg_attr` are applied.
#[doc(hidden)]
#[proc_macro_derive(Exact, attributes(serde, loom_check))]
pub fn exact(item: TokenStream) -> TokenStream {
    expand(item, |item| Ok(data::exact(&item)))
}

fn expand<T: syn::parse::Parse>(
    item: TokenStream,
    write: impl FnOnce(T) -> syn::Result<proc_macro2::TokenStream>,
) -> TokenStream {
    syn::parse(item).and_then(write).unwrap_or_else(syn::Error::into_compile_error).into()
}

/// An item's doc comment, as one line.
fn description(attributes: &[syn::Attribute]) -> String {
    let lines = attributes.iter().filter(|attribute| attribute.path().is_ident("doc")).filter_map(|attribute| {
        let text: syn::LitStr = syn::parse2(attribute.meta.require_name_value().ok()?.value.to_token_stream()).ok()?;
        Some(text.value().trim().to_owned())
    });
    lines.filter(|line| !line.is_empty()).collect::<Vec<_>>().join(" ")
}

/// An item's `#[cfg]` attributes. A macro is shown the item whether or not they hold.
fn conditions(attributes: &[syn::Attribute]) -> proc_macro2::TokenStream {
    attributes.iter().filter(|attribute| attribute.path().is_ident("cfg")).flat_map(ToTokens::to_token_stream).collect()
}

/// Whether code may refer to `name`: as an identifier, or between the braces of a format string.
fn mentions(code: &impl ToTokens, name: &str) -> bool {
    use proc_macro2::TokenTree;
    use syn::ext::IdentExt;

    code.to_token_stream().into_iter().any(|token| match token {
        TokenTree::Group(group) => mentions(&group.stream(), name),
        TokenTree::Ident(ident) => ident.unraw() == name,
        TokenTree::Literal(text) => text.to_string().split_once('{').is_some_and(|(_, rest)| rest.contains(name)),
        TokenTree::Punct(_) => false,
    })
}

/// Spells out `Self`, in a type that is copied to where `Self` means something else.
fn without_self(ty: &syn::Type, name: &syn::Ident) -> syn::Type {
    struct Replace<'a>(&'a syn::Ident);
    impl syn::visit_mut::VisitMut for Replace<'_> {
        fn visit_ident_mut(&mut self, ident: &mut syn::Ident) {
            if ident == "Self" {
                *ident = syn::Ident::new(&self.0.to_string(), ident.span());
            }
        }
    }
    let mut ty = ty.clone();
    syn::visit_mut::VisitMut::visit_type_mut(&mut Replace(name), &mut ty);
    ty
}
