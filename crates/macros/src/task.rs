//! `#[loom::task]`: a type that describes an `async fn`, and that has its name.

use std::num::NonZeroUsize;

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::ext::IdentExt;
use syn::meta::ParseNestedMeta;
use syn::spanned::Spanned;
use syn::{Error, FnArg, ItemFn, LitInt, LitStr, Result, ReturnType, Type};

const MAX_MS: u64 = 3653 * 86_400_000;

pub(crate) fn expand(options: TokenStream, function: &ItemFn) -> Result<TokenStream> {
    let (signature, ident, visibility) = (&function.sig, &function.sig.ident, &function.vis);
    let mut name = ident.unraw().to_string();
    let mut constants = TokenStream::new();
    crate::options::parse(options, |option, meta| {
        match option {
            "name" => name = stored_name(&meta.value()?.parse()?)?,
            "concurrency" => {
                let count = meta.value()?.parse::<LitInt>()?.base10_parse::<NonZeroUsize>()?.get();
                constants.extend(quote!(const CONCURRENCY: usize = #count;));
            }
            "timeout" => constants.extend(duration(&quote!(TIMEOUT), meta)?),
            "backoff" => constants.extend(duration(&quote!(BACKOFF), meta)?),
            "deadline" => constants.extend(duration(&quote!(DEADLINE), meta)?),
            _ => {
                return Err(
                    meta.error("a task's options are `concurrency`, `timeout`, `backoff`, `deadline` and `name`")
                );
            }
        }
        Ok(())
    })?;

    let shape = "a task is `async fn NAME(task: &Task, input: INPUT) -> Result<OUTPUT, Retry>`";
    let parameters = Vec::from_iter(&signature.inputs);
    let ([FnArg::Typed(_), FnArg::Typed(input)], ReturnType::Type(_, returns)) = (&parameters[..], &signature.output)
    else {
        return Err(Error::new_spanned(signature, shape));
    };
    if signature.asyncness.is_none() || !signature.generics.params.is_empty() {
        return Err(Error::new_spanned(signature, shape));
    }
    let input = &input.ty;
    if let Type::Reference(_) = **input {
        return Err(Error::new_spanned(input, "a task owns its input, which is stored until it has a result"));
    }
    let output = quote_spanned!(returns.span()=> <#returns as ::loom::generated::TaskResult>::Output);
    let run = quote_spanned!(ident.span()=> #ident(__task, __input));
    let conditions = crate::conditions(&function.attrs);
    let description = format!("Stands for the task [`{ident}()`].");
    Ok(quote! {
        #function

        #conditions
        #[doc = #description]
        #[allow(non_camel_case_types)]
        #visibility enum #ident {}

        #conditions
        impl ::loom::TaskKind for #ident {
            type Input = #input;
            type Output = #output;
            const NAME: &'static str = #name;
            #constants

            fn run(
                __task: &::loom::Task,
                __input: Self::Input,
            ) -> impl ::std::future::Future<Output = ::std::result::Result<Self::Output, ::loom::Retry>> + Send {
                #run
            }
        }
    })
}

/// The method that takes a task's result begins with its name, and must not look like one of Loom's own.
fn stored_name(text: &LitStr) -> Result<String> {
    let name = text.value();
    if name.starts_with("loom.") || name.starts_with(['^', '$']) {
        return Err(Error::new_spanned(
            text,
            "a task's name does not start with `loom.`, `^` or `$`, as Loom's own do",
        ));
    }
    Ok(name)
}

fn duration(constant: &TokenStream, meta: &ParseNestedMeta<'_>) -> Result<TokenStream> {
    let text: LitStr = meta.value()?.parse()?;
    let ms = loom_durations::parse(&text.value()).ok().and_then(|it| u64::try_from(it.as_millis()).ok());
    let Some(ms @ 1..=MAX_MS) = ms else {
        return Err(Error::new_spanned(
            text,
            "write a time from 1 ms to 10 years, such as \"250ms\", \"10s\" or \"1h\"",
        ));
    };
    Ok(quote!(const #constant: ::std::time::Duration = ::std::time::Duration::from_millis(#ms);))
}
