//! The usual ways to lead one of the server's virtual methods through a function of ours, which can call the original.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::mem::transmute_copy;
use std::sync::{Mutex, OnceLock};

use crate::sys::abi::Opaque;
use crate::sys::engines::methods_of_engine;
use crate::sys::vtable::{
    HEADER, Method, Slot, Table, class_of, copy_methods, methods_of, set_methods, start_of,
};

/// A hook in the one class that its [`Method`] names.
pub(crate) struct Hook<F> {
    method: Method<F>,
    own: OnceLock<F>,
}

impl<F: Copy> Hook<F> {
    pub(crate) const fn new(method: Method<F>) -> Self {
        Self { method, own: OnceLock::new() }
    }

    /// # Safety
    /// No thread may be using the class.
    pub(crate) unsafe fn install(&self, ours: F) -> Result<(), String> {
        let slot = self.method.find()?;
        self.own.set(slot.current()).map_err(|_| "it is loaded already")?;
        // SAFETY: the caller vouches for the threads.
        unsafe { slot.replace(slot.table, ours) }
    }

    pub(crate) fn own(&self) -> F {
        *self.own.get().expect("nothing leads here before it is set")
    }
}

/// A hook in several classes, each of which may have a method of its own.
pub(crate) struct Wrapped<F> {
    method: Method<F>,
    /// Each class's own, by the last word of its table's header. That names the class, also in our copy of a table.
    own: OnceLock<Vec<(usize, F)>>,
}

impl<F: Copy> Wrapped<F> {
    pub(crate) const fn new(method: Method<F>) -> Self {
        Self { method, own: OnceLock::new() }
    }

    /// # Safety
    /// The classes must have the method from one base, and no thread may be using them.
    pub(crate) unsafe fn install(&self, classes: &[impl AsRef<str>], ours: F) -> Result<(), String> {
        let slot = self.method.find()?;
        let tables = classes.iter().map(|it| methods_of(it.as_ref())).collect::<Result<Vec<_>, _>>()?;
        // SAFETY: the caller vouches for the classes and the threads.
        unsafe {
            let own = tables.iter().map(|table| (table[HEADER - 1], slot.read(table)));
            self.own.set(own.collect()).map_err(|_| "it is loaded already")?;
            tables.into_iter().try_for_each(|table| slot.replace(table, ours))
        }
    }

    /// Whether [that class](class_of) is one of these.
    pub(crate) fn has(&self, class: usize) -> bool {
        self.own.get().is_some_and(|all| all.iter().any(|(its_class, _)| *its_class == class))
    }

    /// # Safety
    /// `object` must be one for which the server has called our function.
    pub(crate) unsafe fn own(&self, object: Opaque) -> F {
        // SAFETY: the caller vouches for it.
        let class = unsafe { class_of(object) };
        let found = self.own.get().and_then(|all| all.iter().find(|(its_class, _)| *its_class == class));
        found.expect("only the listed classes lead here").1
    }
}

/// A hook in the handlers of `N` storage engines. Each has a function of ours to itself, which knows its place in the list.
pub(crate) struct EngineHook<F, const N: usize> {
    method: Method<F>,
    own: [OnceLock<F>; N],
}

impl<F: Copy, const N: usize> EngineHook<F, N> {
    pub(crate) const fn new(method: Method<F>) -> Self {
        Self { method, own: [const { OnceLock::new() }; N] }
    }

    /// Takes each engine's number with our function, and passes over those that the server lacks.
    ///
    /// # Safety
    /// The server must have started its engines, and have no thread that opens tables yet. Nothing may stand in for an engine yet.
    pub(crate) unsafe fn install(&self, engines: [(c_int, F); N]) -> Result<(), String> {
        let slot = self.method.find()?;
        for ((number, ours), own) in engines.into_iter().zip(&self.own) {
            // SAFETY: the caller vouches for the engines and the threads, and all handlers have one base.
            unsafe {
                let Some(table) = methods_of_engine(number)? else { continue };
                own.set(slot.read(table)).map_err(|_| "it is loaded already")?;
                slot.replace(table, ours)?;
            }
        }
        Ok(())
    }

    pub(crate) fn own(&self, place: usize) -> F {
        *self.own[place].get().expect("nothing leads here before it is set")
    }
}

/// A hook in single objects, of classes that are not known beforehand. Each class gets one copy of its table.
pub(crate) struct ObjectHook<F> {
    slot: Slot<F>,
    ours: F,
    /// How many words are copied. Not every class exports its table, so this is more than any has.
    length: usize,
    /// Each copy, by the address of its original. It has the class's own method before its header.
    copies: Mutex<BTreeMap<usize, Table>>,
}

impl<F: Copy> ObjectHook<F> {
    /// `method` must name the base of those classes.
    pub(crate) fn new(method: Method<F>, ours: F) -> Result<Self, String> {
        let slot = method.find()?;
        Ok(Self { slot, ours, length: 2 * slot.table.len(), copies: Mutex::default() })
    }

    /// # Safety
    /// `object` must be of such a class, and no other thread may be using it.
    pub(crate) unsafe fn attach(&self, object: Opaque) {
        // SAFETY: the caller vouches for the object, and the server's other constants follow its method table.
        unsafe {
            let own: usize = transmute_copy(&self.slot.of(object));
            if own != transmute_copy::<F, usize>(&self.ours) {
                let mut copies = self.copies.lock().expect("a panic ends the process");
                let copy = copies.entry(start_of(object).addr()).or_insert_with(|| {
                    let mut copy = [vec![own], copy_methods(object, self.length)].concat();
                    self.slot.replace_in_copy(&mut copy[1..], self.ours);
                    copy.leak()
                });
                set_methods(object, &copy[1..]);
            }
        }
    }

    /// # Safety
    /// `object` must have been through [`attach`](Self::attach).
    pub(crate) unsafe fn own(object: Opaque) -> F {
        // SAFETY: the caller vouches for it.
        unsafe { transmute_copy(&*start_of(object).sub(1)) }
    }
}
