//! The attribute [`macro@boxed`], which other crates use as `roost_types::boxed`.

use proc_macro::TokenStream;
use proc_macro2::Span;
use quote::{ToTokens, quote};
use syn::visit_mut::{self, VisitMut};
use syn::{Block, ImplItem, Item, Lifetime, ReturnType, Signature, Visibility, parse_quote};

/// Makes an `async fn` return a boxed future, so that it is compiled once.
///
/// The compiler makes a copy of a plain one, and of all that it awaits, in each unit of code
/// generation that awaits it. A boxed one costs an allocation for each call instead. So use this on
/// what calls the bucket or another host, and not on what every request to a machine runs.
///
/// On an `impl`, it boxes each `async fn` that is not private. It leaves generic ones as they are,
/// since their callers compile them in any case, and those whose result borrows or is an `impl`.
/// See `journal/decisions/binary-size.md`.
#[proc_macro_attribute]
pub fn boxed(_: TokenStream, item: TokenStream) -> TokenStream {
    let mut item = syn::parse_macro_input!(item as Item);
    let is_used = match &mut item {
        Item::Fn(function) => make_boxed(&mut function.sig, &mut function.block),
        Item::Impl(block) => {
            let mut is_used = false;
            for item in &mut block.items {
                if let ImplItem::Fn(method) = item
                    && !matches!(method.vis, Visibility::Inherited)
                {
                    is_used |= make_boxed(&mut method.sig, &mut method.block);
                }
            }
            is_used
        }
        _ => false,
    };
    let complaint = (!is_used).then(|| quote!(compile_error!("there is no async fn to box");));
    quote!(#complaint #item).into()
}

/// Returns whether the function is one that can be boxed.
fn make_boxed(original: &mut Signature, body: &mut Block) -> bool {
    let (mut signature, mut arguments) = (original.clone(), Types::default());
    signature.inputs.iter_mut().for_each(|input| arguments.visit_fn_arg_mut(input));
    let mut result = Types::default();
    result.visit_return_type_mut(&mut signature.output);
    let is_generic = arguments.is_generic || signature.generics.type_params().next().is_some();
    let has_plain_result = !result.is_generic && result.elided.is_empty();
    if signature.asyncness.take().is_none() || is_generic || !has_plain_result {
        return false;
    }
    let named: Vec<_> = signature.generics.lifetimes().map(|it| it.lifetime.clone()).collect();
    let (elided, names) = (arguments.elided, arguments.names);
    signature.generics.params.insert(0, parse_quote!('future));
    elided.iter().for_each(|it| signature.generics.params.insert(0, parse_quote!(#it)));
    for lifetime in named.iter().chain(&elided) {
        signature.generics.make_where_clause().predicates.push(parse_quote!(#lifetime: 'future));
    }
    let output = match &signature.output {
        ReturnType::Default => quote!(()),
        ReturnType::Type(_, output) => output.to_token_stream(),
    };
    signature.output = parse_quote! {
        -> ::std::pin::Pin<Box<dyn ::std::future::Future<Output = #output> + Send + 'future>>
    };
    let statements = &body.stmts;
    // As in an `async fn`, the future owns the whole of each argument, even one that it never uses.
    // The `return` that is never reached gives its type to those in the body.
    body.stmts = parse_quote! {
        Box::pin(async move {
            #(let _ = &#names;)*
            if let Some(never) = None::<#output> {
                return never;
            }
            #(#statements)*
        })
    };
    *original = signature;
    true
}

/// Goes through a function's arguments or its result, and names the lifetimes that they leave out.
#[derive(Default)]
struct Types {
    names: Vec<proc_macro2::TokenStream>,
    elided: Vec<Lifetime>,
    is_generic: bool,
}

impl Types {
    fn new_lifetime(&mut self) -> Lifetime {
        let lifetime = Lifetime::new(&format!("'elided{}", self.elided.len()), Span::call_site());
        self.elided.push(lifetime.clone());
        lifetime
    }
}

impl VisitMut for Types {
    fn visit_receiver_mut(&mut self, receiver: &mut syn::Receiver) {
        self.names.push(receiver.self_token.to_token_stream());
        if let syn::ReceiverKind::Reference(_, lifetime @ None, _) = &mut receiver.kind {
            *lifetime = Some(self.new_lifetime());
        }
        visit_mut::visit_receiver_mut(self, receiver);
    }

    fn visit_pat_ident_mut(&mut self, pattern: &mut syn::PatIdent) {
        self.names.push(pattern.ident.to_token_stream());
    }

    fn visit_type_reference_mut(&mut self, reference: &mut syn::TypeReference) {
        reference.lifetime.get_or_insert_with(|| self.new_lifetime());
        visit_mut::visit_type_reference_mut(self, reference);
    }

    fn visit_lifetime_mut(&mut self, lifetime: &mut Lifetime) {
        if lifetime.ident == "_" {
            *lifetime = self.new_lifetime();
        }
    }

    fn visit_type_impl_trait_mut(&mut self, _: &mut syn::TypeImplTrait) {
        self.is_generic = true;
    }

    // The lifetimes in a callback's own arguments are chosen by whoever calls it.
    fn visit_type_fn_ptr_mut(&mut self, _: &mut syn::TypeFnPtr) {}
    fn visit_parenthesized_generic_arguments_mut(
        &mut self,
        _: &mut syn::ParenthesizedGenericArguments,
    ) {
    }
}
