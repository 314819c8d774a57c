//! The methods of InnoDB's tables that lead to this library, and their places in its method table.

use std::ffi::{c_char, c_int, c_uint, c_ulong};
use std::mem::transmute;
use std::sync::OnceLock;

use crate::sys::abi::Opaque;
use crate::sys::vtable::{copy_methods, methods_of, place_in};

/// Lists those methods, each with the name of the same method of the Aria engine. InnoDB's own are not exported, but a
/// method has the same place in every engine's table. One that Aria lacks is so many places after another.
macro_rules! methods {
    ($($name:ident = $aria:literal $(+ $after:literal)?: fn($($argument:ty),*) -> $result:ty,)*) => {
        /// A function for each.
        pub(crate) struct Methods {
            $(pub $name: unsafe extern "C" fn(Opaque, $($argument),*) -> $result,)*
        }

        const ARIA_METHODS: &[(&str, usize)] = &[$(($aria, 0 $(+ $after)?)),*];

        /// Puts `ours` into `table` at `places`, which are in the order above, and returns those that were there.
        unsafe fn exchange(table: &mut [usize], places: &[usize], ours: Methods) -> Methods {
            let mut places = places.iter();
            Methods { $($name: {
                let own = std::mem::replace(&mut table[*places.next().expect("each has one")], ours.$name as usize);
                // SAFETY: the mangled name of Aria's method vouches for the arguments.
                unsafe { transmute::<usize, unsafe extern "C" fn(Opaque, $($argument),*) -> $result>(own) }
            },)* }
        }
    };
}

methods! {
    open = "_ZN8ha_maria4openEPKcij": fn(*const c_char, c_int, c_uint) -> c_int,
    destroy = "_ZN8ha_mariaD0Ev": fn() -> (),
    store_lock = "_ZN8ha_maria10store_lockEP3THDPP16st_thr_lock_data13thr_lock_type": fn(Opaque, Opaque, c_int) -> Opaque,
    external_lock = "_ZN8ha_maria13external_lockEP3THDi": fn(Opaque, c_int) -> c_int,
    start_statement = "_ZN8ha_maria10start_stmtEP3THD13thr_lock_type": fn(Opaque, c_int) -> c_int,
    clone = "_ZN8ha_maria5cloneEPKcP11st_mem_root": fn(*const c_char, Opaque) -> Opaque,
    fetch_row = "_ZN8ha_maria7rnd_posEPhS0_": fn(*mut u8, Opaque) -> c_int,
    start_index_read = "_ZN8ha_maria10index_initEjb": fn(c_uint, bool) -> c_int,
    start_scan = "_ZN8ha_maria8rnd_initEb": fn(bool) -> c_int,
    scan_next = "_ZN8ha_maria8rnd_nextEPh": fn(Opaque) -> c_int,
    seek = "_ZN8ha_maria14index_read_mapEPhPKhm16ha_rkey_function": fn(Opaque, Opaque, c_ulong, c_int) -> c_int,
    seek_last = "_ZN8ha_maria19index_read_last_mapEPhPKhm": fn(Opaque, Opaque, c_ulong) -> c_int,
    read_first = "_ZN8ha_maria11index_firstEPh": fn(Opaque) -> c_int,
    read_last = "_ZN8ha_maria10index_lastEPh": fn(Opaque) -> c_int,
    read_next = "_ZN8ha_maria10index_nextEPh": fn(Opaque) -> c_int,
    read_previous = "_ZN8ha_maria10index_prevEPh": fn(Opaque) -> c_int,
    read_same = "_ZN8ha_maria15index_next_sameEPhPKhj": fn(Opaque, Opaque, c_uint) -> c_int,
    search = "_ZN8ha_maria11ft_init_extEjjP6String": fn(c_uint, c_uint, Opaque) -> Opaque,
    read_match = "_ZN8ha_maria7ft_readEPh": fn(Opaque) -> c_int,
    insert_row = "_ZN8ha_maria9write_rowEPKh": fn(Opaque) -> c_int,
    update_row = "_ZN8ha_maria10update_rowEPKhS1_": fn(Opaque, Opaque) -> c_int,
    delete_row = "_ZN8ha_maria10delete_rowEPKh": fn(Opaque) -> c_int,
    create = "_ZN8ha_maria6createEPKcP5TABLEP14HA_CREATE_INFO": fn(*const c_char, Opaque, Opaque) -> c_int,
    rename = "_ZN8ha_maria12rename_tableEPKcS1_": fn(*const c_char, *const c_char) -> c_int,
    delete = "_ZN8ha_maria12delete_tableEPKc": fn(*const c_char) -> c_int,
    hint = "_ZN8ha_maria5extraE17ha_extra_function": fn(c_int) -> c_int,
    list_children = "_ZN8ha_maria20indexes_are_disabledEv" + 7: fn(Opaque, Opaque) -> c_int,
    release = "_ZN7handler10unbind_psiEv": fn() -> (),
    plan_alter = "_ZN7handler32check_if_supported_inplace_alterEP5TABLEP18Alter_inplace_info": fn(Opaque, Opaque) -> c_int,
    build = "_ZN7handler32check_if_supported_inplace_alterEP5TABLEP18Alter_inplace_info" + 2: fn(Opaque, Opaque) -> bool,
    end_alter = "_ZN7handler32check_if_supported_inplace_alterEP5TABLEP18Alter_inplace_info" + 3: fn(Opaque, Opaque, bool) -> bool,
}

/// Where InnoDB's method table has those methods, and how many words it has.
static PLACES: OnceLock<(Vec<usize>, usize)> = OnceLock::new();

/// Call it before any of Aria's methods is replaced.
pub(crate) fn find_places() -> Result<(), String> {
    let aria = methods_of("ha_maria")?;
    let places = ARIA_METHODS.iter().map(|(name, after)| Ok(place_in(aria, name)? + after));
    let places = places.collect::<Result<_, String>>()?;
    // `list_children` lies between these two, so it is where it was while they are as far apart.
    let before = place_in(aria, "_ZN8ha_maria20indexes_are_disabledEv")?;
    if place_in(aria, "_ZNK8ha_maria11index_flagsEjjb")? != before + 18 {
        return Err("its engines have other methods for foreign keys than those of MariaDB 10.11".into());
    }
    // InnoDB's class adds no virtual methods to those of all engines.
    PLACES.set((places, methods_of("handler")?.len())).map_err(|_| "it is loaded already".into())
}

/// Copies InnoDB's method table, and puts `ours` into the copy. Returns that, and InnoDB's own.
///
/// # Safety
/// `table` must be a handler that InnoDB has just made.
pub(crate) unsafe fn derive(table: Opaque, ours: Methods) -> (Vec<usize>, Methods) {
    let (places, length) = PLACES.get().expect("nothing leads here before it is set");
    // SAFETY: the caller vouches for the table, whose method table has this length at least.
    unsafe {
        let mut copy = copy_methods(table, *length);
        let own = exchange(&mut copy, places, ours);
        (copy, own)
    }
}
