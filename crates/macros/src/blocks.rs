//! How a context's main `#[loom::events]` block and its further ones find each other.
//!
//! A further block implements `Events` for a marker type in its own module. The main block asks those markers for whatever it
//! lacks itself.

use proc_macro2::TokenStream;
use quote::{format_ident, quote, quote_spanned};
use syn::parse::Parse;
use syn::spanned::Spanned;
use syn::{Error, Ident, ItemImpl, Path, Result, Token, Type};

/// One block's place among those of its context.
pub(crate) struct Block {
    pub(crate) context: Ident,
    /// For a further block: the path by which it names its context.
    path: Option<Path>,
    /// For the main block: the markers of the further ones.
    pub(crate) further: Vec<TokenStream>,
}

impl Block {
    pub(crate) fn parse(options: TokenStream, block: &ItemImpl) -> Result<Self> {
        let misplaced = "`#[loom::events]` goes on a plain `impl Room` block, beside the struct";
        let path = match &*block.self_ty {
            Type::Path(ty) if block.trait_.is_none() => &ty.path,
            _ => return Err(Error::new_spanned(&block.self_ty, misplaced)),
        };
        let last = path.segments.last().filter(|last| last.arguments.is_none());
        let context = last.ok_or_else(|| Error::new_spanned(path, misplaced))?.ident.clone();
        let (is_main, mut further) = (path.get_ident().is_some(), Vec::new());
        crate::options::parse(options, |option, meta| {
            if option != "with" || !is_main {
                return Err(meta.error("the only option is `with = [MODULE]`, on the block beside the struct"));
            }
            let value = meta.value()?;
            let list;
            syn::bracketed!(list in value);
            for module in list.parse_terminated(Path::parse, Token![,])? {
                let marker = Ident::new(&marker(&context).to_string(), module.span());
                further.push(quote!(#module::#marker));
            }
            Ok(())
        })?;
        Ok(Self { context, path: (!is_main).then(|| path.clone()), further })
    }

    pub(crate) fn is_main(&self) -> bool {
        self.path.is_none()
    }

    /// The type for which it implements `Events`.
    pub(crate) fn implementor(&self) -> Ident {
        if self.is_main() { self.context.clone() } else { marker(&self.context) }
    }

    /// What it adds to its module.
    pub(crate) fn declarations(&self) -> Option<TokenStream> {
        let marker = marker(&self.context);
        (!self.is_main()).then(|| quote!(#[doc(hidden)] pub(crate) struct #marker;))
    }

    /// Items that bring the context's types into scope, and that compile only if the main block names each further one, and
    /// no two methods of them all have one purpose.
    pub(crate) fn ties(&self) -> TokenStream {
        let Self { context, further, .. } = self;
        let Some(path) = &self.path else {
            return quote! {
                impl ::loom::generated::OnlyOneMainEventsBlockForEachContext for #context {}
                #(#[diagnostic::do_not_recommend] impl ::loom::generated::HasBlock<#further> for #context {})*
                const _: () = {
                    let blocks = [<#context as ::loom::Events>::PURPOSES, #(<#further as ::loom::Events>::PURPOSES),*];
                    if let ::std::result::Result::Err(mistake) = ::loom::generated::check_purposes(&blocks) {
                        ::std::panic!("{}", mistake)
                    }
                };
            };
        };
        let (root, marker) = (&path.leading_colon, marker(context));
        let module = path.segments.iter().take(path.segments.len() - 1);
        let (reference, calls) = (format_ident!("{context}Ref"), format_ident!("{context}Calls"));
        quote_spanned! {path.span()=>
            use #root #(#module)::*::{#context, #reference, #calls};
            const _: () = ::loom::generated::check_block::<#context, #marker>();
        }
    }
}

fn marker(context: &Ident) -> Ident {
    format_ident!("EventsBlockOf{context}")
}
