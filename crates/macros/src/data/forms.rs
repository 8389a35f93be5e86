//! Refuses the Serde attributes with which a value might not come back as it was, and says what to write instead.

use std::collections::BTreeSet;

use proc_macro2::TokenStream;
use quote::ToTokens;
use serde_derive_internals::ast::{Container, Data, Field, Style};
use serde_derive_internals::attr::{Default, Name, TagType};
use syn::punctuated::Punctuated;
use syn::{Attribute, Error, Meta, Token, Type};

use super::{DECODE_BOXED, READ_PART};

/// The options that only choose names, defaults and tags. A few more are allowed where they lose nothing.
const HARMLESS: &str =
    "crate bound expecting rename rename_all rename_all_fields alias default deny_unknown_fields transparent content";

/// The functions that are true for no value but the default of their type.
const IS_DEFAULT: &str = "Option::is_none Not::not String::is_empty Vec::is_empty VecDeque::is_empty BTreeMap::is_empty \
    BTreeSet::is_empty HashMap::is_empty HashSet::is_empty IndexMap::is_empty IndexSet::is_empty str::is_empty";

/// What the `#[serde(..)]` attributes of a type, a variant or a field say. Serde itself reports malformed ones.
pub(super) fn options(attributes: &[Attribute]) -> impl Iterator<Item = Meta> {
    let lists = attributes.iter().filter(|attribute| attribute.path().is_ident("serde"));
    lists.filter_map(|list| list.parse_args_with(Punctuated::<Meta, Token![,]>::parse_terminated).ok()).flatten()
}

pub(super) fn has_option(attributes: &[Attribute], name: &str) -> bool {
    options(attributes).any(|option| option.path().is_ident(name))
}

pub(super) fn is_phantom(ty: &Type) -> bool {
    match ty {
        Type::Group(group) => is_phantom(&group.elem),
        Type::Path(ty) => ty.path.segments.last().is_some_and(|last| last.ident == "PhantomData"),
        _ => false,
    }
}

/// A compile error for each mistake in `item`.
pub(super) fn mistakes(item: &Container<'_>) -> TokenStream {
    let mut found = Mistakes(TokenStream::new());
    let is_enum = matches!(item.data, Data::Enum(_));
    found.check_options(&item.original.attrs, |name, _| name == "tag" && is_enum);
    if let Some(lifetime) = item.generics.lifetimes().next() {
        found.add(lifetime, "data owns all that it holds: replace each reference with an owned type, such as `String`");
    }
    match &item.data {
        Data::Struct(_, fields) => found.check_fields(fields, !item.attrs.default().is_none(), None),
        Data::Enum(variants) => {
            let tag = if let TagType::Internal { tag } = item.attrs.tag() { Some(tag.as_str()) } else { None };
            let mut taken = BTreeSet::new();
            for variant in variants {
                found.check_options(&variant.original.attrs, |_, _| false);
                found.check_names(&variant.ident, variant.attrs.name(), variant.attrs.aliases(), &mut taken);
                found.check_fields(&variant.fields, false, tag);
                if let (TagType::Adjacent { .. }, Style::Newtype) = (item.attrs.tag(), variant.style)
                    && variant.fields[0].attrs.skip_serializing()
                {
                    let why = "Serde would write this variant without a `content`, and not read it so: make it a variant \
                               that holds nothing, which keeps the stored form";
                    found.add(&variant.ident, why);
                }
            }
        }
    }
    found.0
}

struct Mistakes(TokenStream);

impl Mistakes {
    fn add(&mut self, at: impl ToTokens, message: &str) {
        self.0.extend(Error::new_spanned(at, message).into_compile_error());
    }

    fn check_options(&mut self, attributes: &[Attribute], is_allowed: impl Fn(&str, &Meta) -> bool) {
        for option in options(attributes) {
            let name = option.path().to_token_stream().to_string();
            if !HARMLESS.split(' ').any(|harmless| harmless == name) && !is_allowed(&name, &option) {
                self.add(&option, remedy(&name));
            }
        }
    }

    fn check_fields(&mut self, fields: &[Field<'_>], has_defaults: bool, tag: Option<&str>) {
        let mut taken = BTreeSet::from_iter(tag.map(str::to_owned));
        for field in fields {
            self.check_options(&field.original.attrs, |name, option| match name {
                "skip" => is_phantom(field.ty),
                "skip_serializing_if" => is_left_out_only_at_default(field, has_defaults),
                "deserialize_with" => {
                    [DECODE_BOXED, READ_PART].iter().any(|own| option.to_token_stream().to_string().contains(own))
                }
                _ => false,
            });
            if let Some(ident) = field.original.ident.as_ref().filter(|_| !field.attrs.flatten()) {
                self.check_names(ident, field.attrs.name(), field.attrs.aliases(), &mut taken);
            }
        }
    }

    /// Adds the names by which a member or a variant is read to those that are `taken` among its like.
    fn check_names(
        &mut self,
        at: impl ToTokens,
        name: &Name,
        aliases: &BTreeSet<String>,
        taken: &mut BTreeSet<String>,
    ) {
        let read = BTreeSet::from_iter(aliases.iter().map(String::as_str).chain([name.deserialize_name()]));
        let written = name.serialize_name();
        if !read.contains(written) {
            self.add(
                &at,
                &format!("this is written as `{written}`, and not read by that name: add `alias = \"{written}\"`"),
            );
        }
        for name in read.into_iter().filter(|name| !taken.insert((*name).to_owned())) {
            self.add(
                &at,
                &format!("the name `{name}` is taken, so one would be read as the other: rename one of them"),
            );
        }
    }
}

/// Whether the `skip_serializing_if` of a named field leaves out just the value that a missing field is read as.
fn is_left_out_only_at_default(field: &Field<'_>, has_defaults: bool) -> bool {
    let Some(condition) = field.attrs.skip_serializing_if().filter(|_| field.original.ident.is_some()) else {
        return false;
    };
    let segments = Vec::from_iter(condition.path.segments.iter().map(|segment| segment.ident.to_string()));
    let function = segments[segments.len().saturating_sub(2)..].join("::");
    match field.attrs.default() {
        Default::Default => IS_DEFAULT.split_whitespace().any(|known| known == function),
        Default::None => function == "Option::is_none" && !has_defaults,
        Default::Path(_) => false,
    }
}

fn remedy(option: &str) -> &'static str {
    match option {
        "untagged" => {
            "a variant without a tag may come back as another: remove `untagged`. To keep the form that is stored or that clients \
             send, give the field or the argument the type `loom::Raw`, derive Serde's traits for this enum, and `decode` it in the handler"
        }
        "flatten" => {
            "a flattened member may not come back as it was: remove `flatten`, or spell out its members here, which keeps the \
             stored form. A `loom::Raw` in place of the whole struct reads any form"
        }
        "try_from" => {
            "a conversion may change a value, or refuse one that is stored: remove it, and give this type the form of the one \
             that it converts from. To refuse a client's value, write `#[loom::data(check = FUNCTION)]`"
        }
        "from" | "into" | "remote" | "getter" => {
            "a conversion may change a value: remove it, give this type the form that is stored, and convert in the handler"
        }
        "with" | "serialize_with" | "deserialize_with" => {
            "a function may change a value: remove it, give the field the type that is stored, such as `String`, \
             `serde_bytes::ByteBuf` or `loom::Raw`, and convert in the handler. If it is the `home` of a deployed event, give \
             that event a new name"
        }
        "skip" | "skip_serializing" | "skip_deserializing" => {
            "this would be lost when the value is stored or crosses shards: remove the option, or keep this outside the type"
        }
        "skip_serializing_if" => {
            "a member that is left out must come back as it was: on a named member, write \
             `#[serde(default, skip_serializing_if = \"…\")]` with `Option::is_none`, `std::ops::Not::not`, or the `is_empty` of \
             `String` or a standard collection. Otherwise remove the option"
        }
        "other" => "an unknown variant would be stored again as this one: remove `other`",
        "tag" => "the tag of a struct is never read: remove it, and add a member whose type is an enum of one variant",
        _ => "`#[loom::data]` does not know that a value comes back as it was with this option: remove it",
    }
}
