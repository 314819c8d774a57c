/* Experiments and a trace of each request's stages. It is both preloaded and named in shared_preload_libraries. */
#define _GNU_SOURCE
#include "postgres.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "access/xact.h"
#include "libpq/libpq-be.h"
#include "parser/analyze.h"
#include "storage/ipc.h"
#include "storage/proc.h"
#include "storage/bufmgr.h"
#include <dlfcn.h>
#include <fcntl.h>
#include <malloc.h>
#include <sched.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>
#pragma weak MyProc
#pragma weak MyProcPort
#pragma weak shmem_startup_hook
#pragma weak post_parse_analyze_hook
#pragma weak BufferBlocks
PG_MODULE_MAGIC;
static volatile long *S; /* 0..31 sums, 32.. switches */
#define SPIN S[32]
#define PRE S[33]
static long t0,t1,t2,waited,waits,faults,sem;
static long now(void){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
static int on(const char*w){char*x=getenv("X");return x&&strstr(x,w);}
#define ADD(i,v) __sync_fetch_and_add(&S[i],v)
#define NEXT(f) static typeof(f)*next; if(!next)next=dlsym(RTLD_NEXT,#f)
static char*heap;static cpu_set_t all;static int pinned;
ssize_t recv(int s,void*b,size_t n,int f){NEXT(recv);ssize_t r=next(s,b,n,f);
 if(S&&r>0){t0=now();t1=t2=waited=waits=sem=0;
  if(pinned)pinned=0,sched_setaffinity(0,sizeof all,&all);
  if(PRE==1){char*e=sbrk(0);for(char*p=heap;p<e;p+=64)__builtin_prefetch(p,0,2);}}
 return r;}
ssize_t send(int s,const void*b,size_t n,int f){NEXT(send);long t3=now();ssize_t r=next(s,b,n,f);
 if(S&&t2&&t1){struct rusage u;getrusage(RUSAGE_THREAD,&u);ADD(0,1);ADD(1,t1-t0);ADD(2,t2-t1-waited-sem);ADD(3,waited);ADD(4,t3-t2);ADD(5,sem);{static int d;static long last;char b[99];long c,q;if(!d)d=open("/proc/self/schedstat",0);b[pread(d,b,98,0)]=0;sscanf(b,"%ld %ld",&c,&q);ADD(6,q-last);last=q;}
 if(S[44]){cpu_set_t c;CPU_ZERO(&c);CPU_SET(getpid()%32,&c);sched_getaffinity(0,sizeof c,&all);sched_setaffinity(0,sizeof c,&c);pinned=1;}ADD(7,(u.ru_minflt-faults)*1000);faults=u.ru_minflt;t2=0;}
 return r;}
int sem_wait(sem_t*s){NEXT(sem_wait);long b=now();int r=-1;if(S&&SPIN)while((r=sem_trywait(s))&&now()-b<30000)__builtin_ia32_pause();if(r)r=next(s);if(!t2)sem+=now()-b;return r;}
int epoll_wait(int e,struct epoll_event*v,int n,int t){NEXT(epoll_wait);
 if(!S||!MyProc||!MyProc->waitLock)return next(e,v,n,t);
 long b=now();int r;
 while(!*(volatile int*)&MyProc->procLatch.is_set&&now()-b<SPIN*1000)sched_yield();
 r=next(e,v,n,t);waited+=now()-b;waits++;return r;}
static void xact(XactEvent e,void*a){if(e==XACT_EVENT_COMMIT&&GetTopTransactionIdIfAny())t2=now();}
static void parsed(ParseState*p,Query*q,JumbleState*j){if(t1)return;if(PRE==2){char*e=sbrk(0);for(char*p=heap;p<e;p+=64)__builtin_prefetch(p,0,2);}t1=now();}
static shmem_startup_hook_type prev;
#define H (2UL<<20)
static void startup(void){if(prev)prev();
 FILE*f=fopen("/proc/self/maps","r");char l[512],p[8];unsigned long a,b,ta=0,tb=0,sa=0,sb=0,fn=(unsigned long)dlsym(RTLD_DEFAULT,"RegisterXactCallback");
 while(fgets(l,512,f)){sscanf(l,"%lx-%lx %s",&a,&b,p);
  if(a<=(unsigned long)BufferBlocks&&(unsigned long)BufferBlocks<b)sa=a,sb=b;
  if(a<=fn&&fn<b)ta=a,tb=b;
  if(strstr(l,"[heap]"))heap=(char*)a;}
 fclose(f);
 if(on("huge")){long t=now();int ok=0;for(a=(sa+H-1)&~(H-1);a+H<=sb;a+=H){*(volatile char*)a;ok+=!madvise((void*)a,H,25);}
  fprintf(stderr,"XX collapsed %d at %lx in %ld ms: %m\n",ok,sa,(now()-t)/1000000);}
 if(on("text")){a=(ta+H-1)&~(H-1);b=tb&~(H-1);char*m=mmap(0,b-a+H,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);m=(char*)(((unsigned long)m+H-1)&~(H-1));
  madvise(m,b-a,MADV_HUGEPAGE);memcpy(m,(void*)a,b-a);mprotect(m,b-a,PROT_READ|PROT_EXEC);mremap(m,b-a,b-a,MREMAP_FIXED|MREMAP_MAYMOVE,a);
  fprintf(stderr,"XX text %lx of %lx\n",b-a,tb-ta);}
}
void*mmap(void*a,size_t n,int p,int f,int d,off_t o){
 if(!a&&n>(64<<20)&&(f&MAP_SHARED)&&(f&MAP_ANONYMOUS)){char*m=(char*)syscall(9,0,n+H,0,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);munmap(m,n+H);a=(void*)(((unsigned long)m+H-1)&~(H-1));}
 return (void*)syscall(9,a,n,p,f,d,o);}
void _PG_init(void){int d=open("/var/tmp/pg-trace",O_RDWR);S=mmap(0,4096,3,MAP_SHARED,d,0);close(d);
 if(on("malloc")){mallopt(M_TRIM_THRESHOLD,8<<20);mallopt(M_MMAP_THRESHOLD,4<<20);}
 prev=shmem_startup_hook;shmem_startup_hook=startup;post_parse_analyze_hook=parsed;RegisterXactCallback(xact,0);}
