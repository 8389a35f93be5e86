//! The plain writers and readers of `#[loom::data]` types, and of methods' arguments. A type with any unusual option has none.

use proc_macro2::{Literal, TokenStream};
use quote::{format_ident, quote};
use serde_derive_internals::ast::{Container, Data, Field, Style, Variant};
use syn::{Attribute, Ident};

use super::forms::options;

/// The most members of a map whose header is one byte.
const MAX_MEMBERS: usize = 15;
/// The longest name that is written in one piece, with two markers.
const MAX_NAME_BYTES: usize = 29;

/// One member of a map that is read.
pub(crate) struct Member {
    /// What it is called in the struct that is made.
    pub(crate) field: TokenStream,
    pub(crate) name: String,
    /// None if it is passed over.
    pub(crate) ty: Option<TokenStream>,
}

fn is_usual(attributes: &[Attribute]) -> bool {
    options(attributes)
        .all(|it| ["crate", "rename", "rename_all", "default"].iter().any(|name| it.path().is_ident(name)))
}

fn parts(count: usize) -> Vec<Ident> {
    (0..count).map(|place| format_ident!("__part_{place}")).collect()
}

/// A statement that writes these bytes, and then a string.
fn put_name(before: &[u8], name: &str) -> TokenStream {
    let bytes = [before, &[0xa0 | name.len() as u8], name.as_bytes()].concat();
    let (length, mut padded) = (bytes.len(), bytes);
    padded.resize(length.next_power_of_two(), 0);
    let padded = Literal::byte_string(&padded);
    quote!(__ink.piece(*#padded, #length);)
}

/// An expression that reads a map of just these members from `__bytes`, and gives `Some(#make { … })`. Only `arguments` may be left out.
pub(crate) fn read_members(make: &TokenStream, members: &[Member], are_arguments: bool) -> TokenStream {
    if members.len() > MAX_MEMBERS {
        return quote!(::std::option::Option::None);
    }
    let (parts, count) = (parts(members.len()), members.len() as u8);
    let names = members.iter().map(|member| Literal::byte_string(member.name.as_bytes()));
    let reads = members.iter().map(|member| match &member.ty {
        Some(ty) => quote!(<#ty as ::loom::generated::Exact>::read_plain(__bytes)),
        None => quote!(::loom::generated::plain::pass_over(__bytes)),
    });
    let values = members.iter().zip(&parts).map(|(Member { field, ty, .. }, part)| match ty {
        Some(ty) if are_arguments => quote!(#field: #part.or_else(<#ty as ::loom::generated::Exact>::plain_if_absent)?),
        Some(_) => quote!(#field: #part?),
        None => quote!(#field: ::loom::serde::de::IgnoredAny),
    });
    quote!({
        #(let mut #parts = ::std::option::Option::None;)*
        #[allow(clippy::never_loop, clippy::match_single_binding)]
        for _ in 0..::loom::generated::plain::take_members(__bytes, #count)? {
            match ::loom::generated::plain::take_key(__bytes)? {
                #(#names if #parts.is_none() => #parts = ::std::option::Option::Some(#reads?),)*
                _ => return ::std::option::Option::None,
            }
        }
        ::std::option::Option::Some(#make { #(#values),* })
    })
}

/// The code for a struct, or for the contents of a variant.
struct Code {
    /// An arm for `*self`, without its body.
    pattern: TokenStream,
    write: TokenStream,
    read: TokenStream,
}

impl Code {
    fn of(make: &TokenStream, style: Style, fields: &[Field<'_>]) -> Option<Self> {
        let is_plain = |field: &Field<'_>| {
            is_usual(&field.original.attrs) && field.attrs.name().serialize_name().len() <= MAX_NAME_BYTES
        };
        (fields.len() <= MAX_MEMBERS && fields.iter().all(is_plain)).then_some(())?;
        let (parts, members) = (parts(fields.len()), fields.iter().map(|field| &field.member));
        // Naming the type keeps the compiler from repeating its error for one that is not data.
        let values = (parts.iter().zip(fields))
            .map(|(part, Field { ty, .. })| quote!(<#ty as ::loom::generated::Exact>::write_plain(#part, __ink);));
        let (write, read) = match (style, fields) {
            (Style::Newtype, [Field { ty, .. }]) => {
                (quote!(#(#values)*), quote!({ <#ty as ::loom::generated::Exact>::read_plain(__bytes).map(#make) }))
            }
            (Style::Struct, [_, ..]) => {
                let header = [0x80 | fields.len() as u8];
                let name = |(place, field): (usize, &Field<'_>)| {
                    put_name(&header[place.min(1)..], field.attrs.name().serialize_name())
                };
                let member = |Field { member, attrs, ty, .. }: &Field<'_>| Member {
                    field: quote!(#member),
                    name: attrs.name().deserialize_name().to_owned(),
                    ty: Some(quote!(#ty)),
                };
                let names = fields.iter().enumerate().map(name);
                (quote!(#(#names #values)*), read_members(make, &Vec::from_iter(fields.iter().map(member)), false))
            }
            _ => return None,
        };
        Some(Self { pattern: quote!(#make { #(#members: ref #parts),* }), write, read })
    }
}

/// The arms that write an enum, and an expression that reads it. A variant is its name, or a map from that to its contents.
fn of_variants(variants: &[Variant<'_>]) -> Option<(TokenStream, TokenStream)> {
    let (mut arms, mut reads) = (TokenStream::new(), TokenStream::new());
    for Variant { ident, attrs, style, fields, original } in variants {
        let (name, known) =
            (attrs.name().serialize_name(), Literal::byte_string(attrs.name().deserialize_name().as_bytes()));
        (is_usual(&original.attrs) && name.len() <= MAX_NAME_BYTES).then_some(())?;
        if matches!(style, Style::Unit) {
            let name = put_name(&[], name);
            arms.extend(quote!(Self::#ident {} => { #name }));
            reads.extend(quote!((false, #known) => ::std::option::Option::Some(Self::#ident {}),));
        } else {
            let (Code { pattern, write, read }, name) =
                (Code::of(&quote!(Self::#ident), *style, fields)?, put_name(&[0x81], name));
            arms.extend(quote!(#pattern => { #name #write }));
            reads.extend(quote!((true, #known) => #read,));
        }
    }
    let read = quote!({
        #[allow(clippy::match_single_binding)]
        match ::loom::generated::plain::take_variant(__bytes)? {
            #reads
            _ => ::std::option::Option::None,
        }
    });
    Some((arms, read))
}

/// The items of an impl of `Exact`.
pub(super) fn plain(item: &Container<'_>) -> Option<TokenStream> {
    (item.generics.params.is_empty() && is_usual(&item.original.attrs)).then_some(())?;
    let (arms, read) = match &item.data {
        Data::Struct(style, fields) => {
            let Code { pattern, write, read } = Code::of(&quote!(Self), *style, fields)?;
            (quote!(#pattern => { #write }), read)
        }
        Data::Enum(variants) => of_variants(variants)?,
    };
    let types = Vec::from_iter(item.data.all_fields().map(|field| field.ty));
    Some(quote! {
        const IS_PLAIN: bool = true #(&& <#types as ::loom::generated::Exact>::IS_PLAIN)*;
        const IS_FLAT: bool = true #(&& <#types as ::loom::generated::Exact>::IS_FLAT)*;

        #[inline]
        fn write_plain(&self, __ink: &mut impl ::loom::generated::plain::Ink) {
            if const { Self::IS_PLAIN } {
                match *self { #arms }
            }
        }

        #[inline]
        fn read_plain(__bytes: &mut &[u8]) -> ::std::option::Option<Self> {
            if const { Self::IS_PLAIN } #read else { ::std::option::Option::None }
        }
    })
}
