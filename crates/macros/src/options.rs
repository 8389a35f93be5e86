//! The options of every mark are read here, so that none takes the place of an earlier one.

use proc_macro2::TokenStream;
use syn::meta::ParseNestedMeta;
use syn::parse::Parser;
use syn::{Attribute, Ident, Meta, Result};

/// The options that `read` must gather if they are repeated. Any other is refused the second time.
const GATHERED: [&str; 5] = ["check", "converts", "guard", "owner", "with"];
const RULES: [&str; 4] = ["allow", "findable", "mirror", "subscribe"];

/// Has `read` take each option in `tokens`, given its name.
pub(crate) fn parse(tokens: TokenStream, mut read: impl FnMut(&str, &ParseNestedMeta<'_>) -> Result<()>) -> Result<()> {
    let mut seen = Vec::new();
    let parser = syn::meta::parser(|meta| {
        let name = meta.path.get_ident().map(Ident::to_string).unwrap_or_default();
        if seen.contains(&name) && !GATHERED.contains(&&*name) {
            let advice = if RULES.contains(&&*name) { "join the rules with `&&` or `||`" } else { "write it once" };
            return Err(meta.error(format!("`{name}` is given twice: {advice}")));
        }
        read(&name, &meta)?;
        seen.push(name);
        Ok(())
    });
    parser.parse2(tokens)
}

/// The same for the options of a mark, which need have none.
pub(crate) fn of_mark(mark: &Attribute, read: impl FnMut(&str, &ParseNestedMeta<'_>) -> Result<()>) -> Result<()> {
    if let Meta::Path(_) = mark.meta { Ok(()) } else { parse(mark.meta.require_list()?.tokens.clone(), read) }
}
