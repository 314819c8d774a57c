//! Finds the method tables of the server's C++ classes, and changes their entries.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::marker::PhantomData;
use std::mem::{transmute_copy, zeroed};
use std::ptr::null_mut;

use crate::sys::abi::Opaque;
use crate::sys::symbols::address;

/// The words before a method table's first method, which describe the class.
pub(super) const HEADER: usize = 2;

/// A method table, with its header.
pub(crate) type Table = &'static [usize];

/// A virtual method whose type is the function pointer `F`. [`methods`](crate::sys::methods) lists them.
#[derive(Clone, Copy)]
pub(crate) struct Method<F> {
    /// A class whose table has the function of that name.
    class: &'static str,
    name: &'static str,
    kind: PhantomData<F>,
}

impl<F: Copy> Method<F> {
    pub(super) const fn new(class: &'static str, name: &'static str) -> Self {
        assert!(size_of::<F>() == size_of::<usize>());
        Self { class, name, kind: PhantomData }
    }

    /// Finds its place. This fails once that class's entry has been replaced.
    pub(crate) fn find(&self) -> Result<Slot<F>, String> {
        let table = methods_of(self.class)?;
        Ok(Slot { table, place: place_in(table, self.name)?, kind: PhantomData })
    }
}

/// The place of a virtual method, which is the same in all *related* classes: those that have it from one base.
#[derive(Clone, Copy)]
pub(crate) struct Slot<F> {
    /// The table in which it was found.
    pub table: Table,
    pub place: usize,
    kind: PhantomData<F>,
}

impl<F: Copy> Slot<F> {
    /// What that table has there now.
    pub(crate) fn current(&self) -> F {
        // SAFETY: it is the class's own table.
        unsafe { self.read(self.table) }
    }

    /// # Safety
    /// `table` must be that of a related class.
    pub(crate) unsafe fn read(&self, table: &[usize]) -> F {
        // SAFETY: the caller vouches for the class, and the mangled name for the type.
        unsafe { transmute_copy(&table[self.place]) }
    }

    /// The method that a call on `object` would reach.
    ///
    /// # Safety
    /// That must be of a related class.
    pub(crate) unsafe fn of(&self, object: Opaque) -> F {
        // SAFETY: the caller vouches for the class, and the mangled name for the type.
        unsafe { transmute_copy(&*start_of(object).add(self.place)) }
    }

    /// Puts `method` there in one of the server's own tables.
    ///
    /// # Safety
    /// `table` must be that of a related class, and no thread may be using it.
    pub(crate) unsafe fn replace(&self, table: &[usize], method: F) -> Result<(), String> {
        // SAFETY: the caller vouches for the table, and `F` is a function pointer.
        unsafe { replace_method(table, self.place, transmute_copy(&method)) }
    }

    /// Puts `method` there in a copy of a related class's table.
    pub(crate) fn replace_in_copy(&self, copy: &mut [usize], method: F) {
        // SAFETY: `F` is a function pointer.
        copy[self.place] = unsafe { transmute_copy(&method) };
    }
}

// An object with virtual methods begins with the address of the first of them. The next seven functions are safe for such an object.

/// Where the object's method table begins, with its header.
pub(crate) unsafe fn start_of(object: Opaque) -> *const usize {
    // SAFETY: see above.
    unsafe { object.cast::<*const usize>().read().sub(HEADER) }
}

/// A copy of the first `length` words of that table.
pub(crate) unsafe fn copy_methods(object: Opaque, length: usize) -> Vec<usize> {
    // SAFETY: see above. The caller vouches for the length.
    unsafe { std::slice::from_raw_parts(start_of(object), length) }.to_vec()
}

/// Gives the object a copy of its class's table, as a subclass would.
pub(crate) unsafe fn set_methods(object: Opaque, copy: Table) {
    // SAFETY: see above. The caller vouches that no other thread is using the object.
    unsafe { object.cast::<*const usize>().write(copy.as_ptr().add(HEADER)) }
}

/// `F` must be the type of that method.
pub(crate) unsafe fn first_method<F: Copy>(object: Opaque) -> F {
    // SAFETY: see above.
    unsafe { transmute_copy(&*start_of(object).add(HEADER)) }
}

/// The same holds for `F`, and the object must have `count` methods.
pub(crate) unsafe fn replace_first_method<F: Copy>(object: Opaque, count: usize, method: F) {
    // SAFETY: see above.
    unsafe {
        let copy = copy_methods(object, HEADER + count).leak();
        copy[HEADER] = transmute_copy(&method);
        set_methods(object, copy);
    }
}

/// The address of the `type_info` of the object's class. A copy of a table has the same.
pub(crate) unsafe fn class_of(object: Opaque) -> usize {
    // SAFETY: see above.
    unsafe { *start_of(object).add(HEADER - 1) }
}

pub(crate) unsafe fn is_sequence_handler(object: Opaque) -> bool {
    // SAFETY: see above. The second word of a `type_info` is the class's name.
    unsafe { CStr::from_ptr(*(class_of(object) as *const *const c_char).add(1)) == c"11ha_sequence" }
}

/// What [`class_of`] gives for the objects that have this table.
pub(crate) fn class_in(table: Table) -> usize {
    table[HEADER - 1]
}

/// The first word of each object of the class whose table begins at `start`.
pub(crate) fn first_word(start: &usize) -> usize {
    std::ptr::from_ref(start).wrapping_add(HEADER) as usize
}

/// Where a method table has the method of this name.
pub(super) fn place_in(table: &[usize], name: &str) -> Result<usize, String> {
    let method = address(name)? as usize;
    let found: Vec<usize> = (0..table.len()).filter(|&place| table[place] == method).collect();
    match found[..] {
        [place] => Ok(place),
        // A class has two destructors, which may be one function. `delete` calls the second.
        [_, place] if name.ends_with("D0Ev") => Ok(place),
        _ => Err(format!("`{name}` is not one virtual method")),
    }
}

/// The method table of an exported class.
pub(crate) fn methods_of(class: &str) -> Result<Table, String> {
    let bytes = bytes_of(&format!("_ZTV{}{class}", class.len()))?;
    // SAFETY: a method table consists of words.
    Ok(unsafe { std::slice::from_raw_parts(bytes.as_ptr().cast(), bytes.len() / size_of::<usize>()) })
}

/// The bytes of an exported method table or function.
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

/// The pages that the loader has made read-only after it filled in their addresses.
fn constant_data() -> Option<(*mut usize, usize)> {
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

/// The words in those pages, among which are the method tables of all classes, exported or not.
pub(crate) fn constant_words() -> Result<&'static [usize], String> {
    let (start, bytes) = constant_data().ok_or("its method tables are not where they are expected")?;
    // SAFETY: the pages are the executable's own, and change only before any SQL runs.
    Ok(unsafe { std::slice::from_raw_parts(start, bytes / size_of::<usize>()) })
}

/// Replaces the first method of each pair by the second, in the tables of all classes.
///
/// # Safety
/// `F` must be a function pointer, and no other thread may be running SQL.
pub(crate) unsafe fn replace_everywhere<F: Copy>(pairs: &[[F; 2]]) -> Result<(), String> {
    let (start, bytes) = constant_data().ok_or("its method tables are not where they are expected")?;
    // SAFETY: the pages are the executable's own, and are left as they were found.
    unsafe {
        if libc::mprotect(start.cast(), bytes, libc::PROT_READ | libc::PROT_WRITE) != 0 {
            return Err(format!("cannot write its method tables: {}", std::io::Error::last_os_error()));
        }
        for word in (0..bytes / size_of::<usize>()).map(|place| start.add(place)) {
            if let Some([_, ours]) =
                pairs.iter().find(|[own, _]| transmute_copy::<F, usize>(own) == word.read())
            {
                word.write(transmute_copy(ours));
            }
        }
        libc::mprotect(start.cast(), bytes, libc::PROT_READ);
    }
    Ok(())
}

/// Puts `method` at `place` in one of the server's own method tables, which the loader has made read-only.
///
/// # Safety
/// It must take the same arguments as the method that is there, and no thread may be using the table.
unsafe fn replace_method(table: &[usize], place: usize, method: usize) -> Result<(), String> {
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
