//! Finds the method tables of the server's C++ classes, and changes their entries.

use std::ffi::{c_int, c_void};
use std::mem::zeroed;
use std::ptr::null_mut;
use std::sync::OnceLock;

use crate::sys::abi::Opaque;
use crate::sys::symbols::address;

/// The words before a method table's first method, which describe the class.
pub(crate) const HEADER: usize = 2;

/// Where a method table has the method of this name.
pub(crate) fn place_in(table: &[usize], name: &str) -> Result<usize, String> {
    let method = address(name)? as usize;
    let found: Vec<usize> = (0..table.len()).filter(|&place| table[place] == method).collect();
    match found[..] {
        [place] => Ok(place),
        // A class has two destructors, which may be one function. `delete` calls the second.
        [_, place] if name.ends_with("D0Ev") => Ok(place),
        _ => Err(format!("`{name}` is not one virtual method")),
    }
}

/// The contents of an exported method table.
pub(crate) fn words_of(name: &str) -> Result<&'static [usize], String> {
    let bytes = bytes_of(name)?;
    // SAFETY: a method table consists of words.
    Ok(unsafe { std::slice::from_raw_parts(bytes.as_ptr().cast(), bytes.len() / size_of::<usize>()) })
}

/// Those of an exported method table or function.
pub(crate) fn bytes_of(name: &str) -> Result<&'static [u8], String> {
    const SYMBOL_ENTRY: c_int = 1;
    let (start, mut entry) = (address(name)?, null_mut());
    // SAFETY: the loader describes a symbol that it has just found, and a method table changes only before any SQL runs.
    unsafe {
        libc::dladdr1(start, &mut zeroed(), &mut entry, SYMBOL_ENTRY);
        let entry = entry.cast::<libc::Elf64_Sym>().as_ref().ok_or(format!("`{name}` has no size"))?;
        Ok(std::slice::from_raw_parts(start.cast(), entry.st_size as usize))
    }
}

/// Puts `method` at `place` in one of the server's own method tables, which the loader has made read-only.
///
/// # Safety
/// It must take the same arguments as the method that is there, and no thread may be using the table.
pub(crate) unsafe fn replace_method(table: &[usize], place: usize, method: usize) -> Result<(), String> {
    let word = std::ptr::with_exposed_provenance_mut::<usize>((&raw const table[place]).addr());
    // SAFETY: the caller vouches for the word, and its page is left as it was found.
    unsafe {
        let page = word.map_addr(|at| at - at % libc::sysconf(libc::_SC_PAGESIZE) as usize).cast();
        if libc::mprotect(page, 1, libc::PROT_READ | libc::PROT_WRITE) != 0 {
            return Err(format!("its method tables cannot be written: {}", std::io::Error::last_os_error()));
        }
        word.write_volatile(method);
        libc::mprotect(page, 1, libc::PROT_READ);
    }
    Ok(())
}

/// The pages that the loader has made read-only after it filled in their addresses.
pub(crate) fn constant_data() -> Option<(*mut usize, usize)> {
    unsafe extern "C" fn look(object: *mut libc::dl_phdr_info, _: usize, found: *mut c_void) -> c_int {
        // SAFETY: the loader describes an object, of which the executable is the first, and passes our pointer on.
        unsafe {
            let parts = std::slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into());
            let part = parts.iter().find(|it| it.p_type == libc::PT_GNU_RELRO);
            let start = |part: &libc::Elf64_Phdr| ((*object).dlpi_addr + part.p_vaddr) as usize;
            *found.cast() = part.map(|it| (start(it), start(it) + it.p_memsz as usize));
        }
        1
    }
    let mut found: Option<(usize, usize)> = None;
    // SAFETY: `look` takes just that.
    let page = unsafe {
        libc::dl_iterate_phdr(Some(look), (&raw mut found).cast());
        libc::sysconf(libc::_SC_PAGESIZE) as usize
    };
    let (start, end) = found.map(|(start, end)| (start / page * page, end / page * page))?;
    Some((std::ptr::with_exposed_provenance_mut(start), end - start))
}

/// Each class's own method, by the last word of its table's header. That names the class, also in our copy of a table.
pub(crate) struct Wrapped(OnceLock<Vec<(usize, usize)>>);

impl Wrapped {
    pub(crate) const fn new() -> Self {
        Self(OnceLock::new())
    }

    /// # Safety
    /// Each class must have a method at `place` that takes the arguments of `ours`, and no thread may be using it.
    pub(crate) unsafe fn install(&self, classes: &[&str], place: usize, ours: usize) -> Result<(), String> {
        let table_of = |name: &&str| words_of(&format!("_ZTV{}{name}", name.len()));
        let tables = classes.iter().map(table_of).collect::<Result<Vec<_>, _>>()?;
        let own = tables.iter().map(|table| (table[HEADER - 1], table[place]));
        self.0.set(own.collect()).map_err(|_| "it is loaded already")?;
        // SAFETY: the caller vouches for the method and the threads.
        tables.into_iter().try_for_each(|table| unsafe { replace_method(table, place, ours) })
    }

    /// # Safety
    /// `object` must be one for which the server has called our function.
    pub(crate) unsafe fn own(&self, object: Opaque) -> usize {
        // SAFETY: an object with virtual methods begins with the address of those, which follow the header.
        let class = unsafe { object.cast::<*const usize>().read().sub(1).read() };
        let found = self.0.get().and_then(|all| all.iter().find(|(its_class, _)| *its_class == class));
        found.expect("only the listed classes lead here").1
    }
}
