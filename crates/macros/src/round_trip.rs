//! Finds the serde attributes with which a value would not be read back as it was written.
//!
//! Those that are sure to lose something are errors. With most others, a type is merely not known to be exact.

use proc_macro2::TokenStream;
use quote::{ToTokens, format_ident, quote};
use syn::punctuated::Punctuated;
use syn::{
    Attribute, Data, DeriveInput, Error, Field, Fields, Meta, MetaNameValue, Token, Type, TypeParamBound, Variant,
    parse_quote,
};

use crate::mentions;

/// What the `#[serde(..)]` attributes of a type, a variant or a field say. Serde itself reports malformed ones.
pub(crate) struct Options(Vec<Meta>);

impl Options {
    pub(crate) fn of(attributes: &[Attribute]) -> Self {
        let lists = attributes.iter().filter(|attribute| attribute.path().is_ident("serde"));
        let parsed =
            lists.filter_map(|list| list.parse_args_with(Punctuated::<Meta, Token![,]>::parse_terminated).ok());
        Self(parsed.flatten().collect())
    }

    pub(crate) fn has(&self, name: &str) -> bool {
        self.get(name).is_some()
    }

    /// The text that a renaming gives for writing.
    pub(crate) fn written(&self, renaming: &str) -> Option<String> {
        // The names for writing and for reading may be given by two options.
        let text = self.0.iter().filter(|option| option.path().is_ident(renaming)).find_map(|option| match option {
            Meta::List(list) => {
                let ways = list.parse_args_with(Punctuated::<MetaNameValue, Token![,]>::parse_terminated).ok()?;
                Some(ways.into_iter().find(|way| way.path.is_ident("serialize"))?.value)
            }
            other => Some(other.require_name_value().ok()?.value.clone()),
        });
        text_of(&text?)
    }

    /// Whether a renaming gives its names for writing and for reading apart.
    pub(crate) fn has_two_ways(&self, renaming: &str) -> bool {
        matches!(self.get(renaming), Some(Meta::List(_)))
    }

    pub(crate) fn aliases(&self) -> Vec<String> {
        let aliases = self.0.iter().filter(|option| option.path().is_ident("alias"));
        aliases.filter_map(|alias| text_of(&alias.require_name_value().ok()?.value)).collect()
    }

    /// Whether none of them has a say in how a value is written, or in how it is then read.
    fn are_harmless(&self) -> bool {
        let harmless = ["crate", "bound", "default", "deny_unknown_fields"];
        self.0.iter().all(|option| harmless.iter().any(|name| option.path().is_ident(name)))
    }

    fn get(&self, name: &str) -> Option<&Meta> {
        self.0.iter().find(|option| option.path().is_ident(name))
    }
}

fn text_of(literal: &impl ToTokens) -> Option<String> {
    syn::parse2::<syn::LitStr>(literal.to_token_stream()).ok().map(|text| text.value())
}

/// The impl by which `item` is exact if its fields are, or nothing if one of its serde attributes might change a value.
pub(crate) fn exact(mut item: DeriveInput) -> TokenStream {
    let mut attributes = vec![&item.attrs];
    let mut fields: Vec<&Field> = Vec::new();
    match &item.data {
        Data::Struct(data) => fields.extend(&data.fields),
        Data::Enum(data) => {
            for variant in &data.variants {
                attributes.push(&variant.attrs);
                fields.extend(&variant.fields);
            }
        }
        Data::Union(_) => return TokenStream::new(),
    }
    attributes.extend(fields.iter().map(|field| &field.attrs));
    if !attributes.iter().all(|attributes| Options::of(attributes).are_harmless()) {
        return TokenStream::new();
    }
    for parameter in item.generics.type_params_mut() {
        parameter.bounds.push(parse_quote!(::loom::generated::Exact));
    }
    let (name, types) = (&item.ident, fields.iter().map(|field| &field.ty));
    let (parameters, arguments, bounds) = item.generics.split_for_impl();
    quote! {
        #[automatically_derived]
        impl #parameters ::loom::generated::Exact for #name #arguments #bounds {
            #[inline]
            fn is_exact(__levels: u8) -> bool {
                #[allow(unused_imports)]
                use ::loom::generated::Inexact as _;
                __levels > 0 #(&& ::loom::generated::Exactness::<#types>::is_exact(__levels - 1))*
            }
        }
    }
}

/// An expression that says whether `ty` is exact. The trait `Inexact` must be in scope.
pub(crate) fn is_exact(ty: &impl ToTokens) -> TokenStream {
    quote!(::loom::generated::Exactness::<#ty>::is_exact(::loom::generated::EXACT_LEVELS))
}

/// The impl by which two values of `item` are as alike as their variants and their fields are.
pub(crate) fn compare(mut item: DeriveInput) -> TokenStream {
    for parameter in item.generics.type_params_mut() {
        parameter.bounds.extend::<[TypeParamBound; 2]>([
            parse_quote!(::loom::generated::Compare),
            parse_quote!(::std::cmp::PartialEq),
        ]);
    }
    let arm = |variant: TokenStream, fields: &Fields| {
        let [ones, others] = ["one", "other"]
            .map(|side| (0..fields.len()).map(|place| format_ident!("__{side}_{place}")).collect::<Vec<_>>());
        let members: Vec<_> = fields.members().collect();
        let comparisons = fields.iter().map(|field| comparison(&field.ty));
        quote! {
            (#variant { #(#members: #ones),* }, #variant { #(#members: #others),* }) => {
                ::loom::generated::Likeness::Same #(.min(#comparisons(#ones, #others)))*
            }
        }
    };
    let arms = match &item.data {
        Data::Struct(data) => vec![arm(quote!(Self), &data.fields)],
        Data::Enum(data) => {
            data.variants.iter().map(|Variant { ident, fields, .. }| arm(quote!(Self::#ident), fields)).collect()
        }
        Data::Union(_) => return TokenStream::new(),
    };
    let name = &item.ident;
    let (parameters, arguments, bounds) = item.generics.split_for_impl();
    quote! {
        #[automatically_derived]
        impl #parameters ::loom::generated::Compare for #name #arguments #bounds {
            #[allow(unreachable_patterns)]
            fn compare(&self, __other: &Self) -> ::loom::generated::Likeness {
                match (self, __other) {
                    #(#arms)*
                    _ => ::loom::generated::Likeness::Different,
                }
            }
        }
    }
}

/// An expression for the best function that there is to compare two values of `ty`.
fn comparison(ty: &impl ToTokens) -> TokenStream {
    quote!(({
        #[allow(unused_imports)]
        use ::loom::generated::{ByCompare as _, ByEquality as _, ByNothing as _};
        (&&&::loom::generated::Comparer::<#ty>::NEW).comparison()
    }))
}

/// The same for a whole value and what was read back of it. Where the comparison can't tell, it asks what else `ty` has.
pub(crate) fn judgement(ty: &impl ToTokens) -> TokenStream {
    let (comparison, witness) = (comparison(ty), quote!(::loom::generated::Witness::<#ty>));
    quote!(|__written, __back| {
        #[allow(unused_imports)]
        use ::loom::generated::NoWitness as _;
        let __likeness = #comparison(__written, __back);
        ::loom::generated::doubt::<#ty>(__likeness, [__written, __back], #witness::overlaps, #witness::show)
    })
}

/// An expression that says how a value of `ty` is checked before it is stored or handed on.
pub(crate) fn round_trip(ty: &impl ToTokens) -> TokenStream {
    let (is_exact, comparison) = (is_exact(ty), judgement(ty));
    quote!({
        #[allow(unused_imports)]
        use ::loom::generated::Inexact as _;
        ::loom::generated::RoundTrip::<#ty>::new(#is_exact, #comparison)
    })
}

/// A compile error for each mistake in `item`.
pub(crate) fn mistakes(item: &DeriveInput) -> TokenStream {
    let options = Options::of(&item.attrs);
    let mut found = Mistakes(TokenStream::new());
    found.check_names(&options, &["rename_all", "rename_all_fields"]);
    match &item.data {
        Data::Struct(data) => found.check_fields(&data.fields, options.has("default"), false),
        Data::Enum(data) => {
            let is_buffered = options.has("untagged")
                || (options.has("tag") && !options.has("content"))
                || data.variants.iter().any(|variant| Options::of(&variant.attrs).has("untagged"));
            for variant in &data.variants {
                let options = Options::of(&variant.attrs);
                found.check_names(&options, &["rename", "rename_all"]);
                if let Some(option) = options.get("skip_deserializing") {
                    found.add(option, "this variant could be stored, but never read back");
                }
                found.check_fields(&variant.fields, false, is_buffered);
            }
        }
        Data::Union(_) => {}
    }
    found.0
}

struct Mistakes(TokenStream);

impl Mistakes {
    fn add(&mut self, at: impl ToTokens, message: &str) {
        self.0.extend(Error::new_spanned(at, message).into_compile_error());
    }

    /// `is_buffered` says that serde reads these fields through a buffer of its own, before it knows their types.
    fn check_fields(&mut self, fields: &Fields, has_default: bool, is_buffered: bool) {
        for field in fields {
            let options = Options::of(&field.attrs);
            self.check_names(&options, &["rename"]);
            let skip = ["skip", "skip_serializing", "skip_deserializing"].iter().find_map(|name| options.get(name));
            if let Some(skip) = skip.filter(|_| !is_a(field, "PhantomData")) {
                self.add(skip, "this field would be lost when the value is stored or crosses shards");
            }
            let is_decoded_by_hand = options.has("with") || options.has("deserialize_with");
            if let Some(condition) = options.get("skip_serializing_if") {
                let is_optional = is_a(field, "Option") && !is_decoded_by_hand;
                if field.ident.is_none() {
                    self.add(condition, "the fields of a tuple are read by position, so none may be left out");
                } else if !(has_default || is_optional || options.has("default") || options.has("flatten")) {
                    self.add(condition, "a field that may be left out needs `#[serde(default)]` to be read back");
                }
            }
            let is_wide = ["u128", "i128"].iter().any(|name| mentions(&field.ty, name));
            if is_wide && !is_decoded_by_hand && (is_buffered || options.has("flatten")) {
                let message = "serde can't read a 128-bit integer in an untagged, internally tagged or flattened type";
                self.add(&field.ty, message);
            }
        }
    }

    fn check_names(&mut self, options: &Options, renamings: &[&str]) {
        for renaming in renamings {
            let Some(Meta::List(list)) = options.get(renaming) else { continue };
            let Ok(ways) = list.parse_args_with(Punctuated::<MetaNameValue, Token![,]>::parse_terminated) else {
                continue;
            };
            let names: Vec<String> = ways.iter().map(|way| way.value.to_token_stream().to_string()).collect();
            if !matches!(&names[..], [written, read] if written == read) && !options.has("alias") {
                self.add(list, "what is written under one name can't be read back under another");
            }
        }
    }
}

fn is_a(field: &Field, name: &str) -> bool {
    matches!(&field.ty, Type::Path(ty) if ty.path.segments.last().is_some_and(|last| last.ident == name))
}
